package judge

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/standing"
)

// maxAsked bounds the states without a certificate whose standings are kept.
const maxAsked = 2 * maxSpans

// Doubt is what speaks against a checkpoint that a person may still accept. The zero value means nothing does.
type Doubt struct {
	Reason    string
	Withdrawn bool
	// Dissent says that only a verifier's word withdraws it.
	Dissent bool
}

// Tolerance says which checkpoints in doubt will do. By default none does.
type Tolerance struct {
	Doubtful, Withdrawn bool
	// FirstAttempt, unless 0, leaves out the checkpoints of training that began with another attempt.
	FirstAttempt uint32
}

// The tolerances that cover all of a run's training.
var (
	NoDoubt      = Tolerance{}
	NotWithdrawn = Tolerance{Doubtful: true}
	AnyDoubt     = Tolerance{Withdrawn: true}
)

func (t Tolerance) allows(d Doubt) bool {
	return d.Reason == "" || t.Withdrawn || t.Doubtful && !d.Withdrawn
}

// Doubtful sums up a run's doubtful checkpoints.
type Doubtful struct {
	Checkpoints, Withdrawn uint32
	Oldest, Newest         Checkpoint
	// ToProve is the oldest checkpoint whose proof would clear Newest.
	ToProve Checkpoint
	// BeyondProof says that Newest would be in doubt even if it were clean.
	BeyondProof bool
	// ToReplay has the steps that led to Newest and that a look back could settle. ReplaysSuffice says that nothing
	// else puts it in doubt.
	ToReplay       []ChipInDoubt
	ReplaysSuffice bool
}

// View is what follows from a run's facts at one time. It is never modified, so it can be read without a lock.
type View struct {
	// Disputes counts the certificates that were ever disputed, and those that are withheld for an open alarm.
	Disputes int
	// BeganAgain says that the run has checkpoints of more than one start at step 0.
	BeganAgain bool

	// checkpoints are those of the index with what speaks against them, and standings has the same order.
	checkpoints  []Checkpoint
	standings    []standing.Standing
	doubtful     Doubtful
	ofAsked      map[string]standing.Standing
	fleetVersion uint64
}

// standings keeps the view until a fact changes. It is worked out when someone asks, so that applying an entry costs
// nothing for each checkpoint. Readers share it, so it has a lock of its own.
type standings struct {
	mu   sync.Mutex
	view *View
	// marks are on the run's origins, in their order.
	marks []Mark
	asked map[string]*pb.Lineage
}

func (ss *standings) forget() {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	ss.view = nil
}

// Inherit takes the present marks on Origins, in their order. A read lock is enough.
func (j *Judge) Inherit(marks []Mark) {
	ss := &j.standings
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if !slices.Equal(marks, ss.marks) {
		ss.marks, ss.view = marks, nil
	}
}

func keyOfState(l *pb.Lineage) string {
	key := make([]byte, 0, 8*(maxAncestors+3))
	for _, p := range append(ancestry(l), point{l.FirstAttempt, 0}) {
		key = binary.BigEndian.AppendUint64(key, uint64(p.attempt)<<32|uint64(p.step))
	}
	return string(key) + l.State
}

// View returns the present one.
func (j *Judge) View() *View { return j.view() }

// view also covers some states that have no certificate.
func (j *Judge) view(uncertified ...*pb.Lineage) *View {
	ss := &j.standings
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if len(ss.asked) > maxAsked || ss.asked == nil {
		ss.asked = map[string]*pb.Lineage{}
	}
	for _, l := range uncertified {
		if key := keyOfState(l); ss.asked[key] == nil {
			ss.asked[key], ss.view = l, nil
		}
	}
	if version := j.fleet.Version(); ss.view == nil || ss.view.fleetVersion != version {
		ss.view = j.derive(ss.marks, ss.asked)
		ss.view.fleetVersion = version
	}
	return ss.view
}

// show fills in the rest from the standings, and returns the place of the newest checkpoint in doubt.
func (v *View) show(stored []*Checkpoint) (newest int) {
	v.checkpoints = make([]Checkpoint, len(stored))
	sum, doubtEnds := &v.doubtful, standing.Point{}
	for i, s := range slices.Backward(v.standings) {
		c := &v.checkpoints[i]
		*c = *stored[i]
		// If its steps are proved and only what else it holds is not, that calls for no action.
		isOvertaken := s.StepsProved && !s.BeyondProof || s.Kind == standing.Refuted
		switch c.AwaitsTrust, c.abandoned = s.AwaitsTrust, s.Level == standing.Abandoned; {
		case s.Level == standing.Sound || c.Grade <= pb.Grade_tainted || c.Dispute != "":
		case s.Level >= standing.Suspended:
			c.Dispute = s.Reason
			v.Disputes++
		default:
			c.Doubt = Doubt{s.Reason, s.Level == standing.Withdrawn, s.Kind == standing.Dissent || s.Kind == standing.Refuted}
			if isOvertaken && s.Kind != standing.Refuted {
				c.Doubt.Reason += reasonUncompared
			}
		}
		if c.Doubt.Reason == "" || isOvertaken || !c.isOffered() {
			continue
		}
		if sum.Checkpoints++; sum.Checkpoints == 1 {
			sum.Newest, sum.BeyondProof, doubtEnds, newest = *c, s.BeyondProof, s.DoubtEnds, i
		}
		if sum.Oldest = *c; c.Doubt.Withdrawn {
			sum.Withdrawn++
		}
		if s.DoubtEnds == doubtEnds {
			sum.ToProve = *c
		}
	}
	return newest
}

// Doubtful covers the checkpoints that would be offered but for a doubt.
func (v *View) Doubtful() Doubtful { return v.doubtful }

// Doubtful is that of the present View.
func (j *Judge) Doubtful() Doubtful { return j.view().doubtful }

// StandingsOf returns the standings of some states. One sound save of a state will do.
func (j *Judge) StandingsOf(states ...*pb.Lineage) []standing.Standing {
	return j.StandingsAt("", states...)
}

// StandingsAt is like StandingsOf, but if a state was saved at path, only that save counts.
func (j *Judge) StandingsAt(path string, states ...*pb.Lineage) (all []standing.Standing) {
	v := j.view(slices.DeleteFunc(slices.Clone(states), func(l *pb.Lineage) bool { return len(j.savesOf(l)) > 0 })...)
	for _, l := range states {
		if saves := j.savesOf(l); len(saves) > 0 {
			best := slices.MinFunc(saves, func(a, b int) int { return int(v.standings[a].Level) - int(v.standings[b].Level) })
			if i := slices.IndexFunc(saves, func(i int) bool { return v.checkpoints[i].Path == path }); i >= 0 {
				best = saves[i]
			}
			all = append(all, v.standings[best])
		} else if s := v.ofAsked[keyOfState(l)]; l.Grade != pb.Grade_clean || s.BeyondProof {
			all = append(all, s)
		} else { // That it is clean is only the asker's word, so no other checkpoint's standing rests on it.
			all = append(all, standing.Standing{})
		}
	}
	return all
}

// savesOf returns the places in the index of a state's graded checkpoints. A clean copy is no save of an unproved state.
func (j *Judge) savesOf(l *pb.Lineage) (places []int) {
	all, at := j.checkpoints.all, pointOf(l)
	i, _ := slices.BinarySearchFunc(all, at, func(c *Checkpoint, at point) int { return pointOf(c.Certificate).compare(at) })
	for ; i < len(all) && pointOf(all[i].Certificate) == at; i++ {
		if c := all[i]; c.State == l.State && c.Grade != pb.Grade_pending && (c.Grade != pb.Grade_clean || l.Grade == pb.Grade_clean) {
			places = append(places, i)
		}
	}
	return places
}

// WhyPending says which case holds up a state's certificate, or returns "".
func (j *Judge) WhyPending(l *pb.Lineage) string {
	for _, c := range j.checkpoints.pending {
		if pointOf(c.Certificate) == pointOf(l) && c.State == l.State && len(j.savesOf(l)) == 0 {
			return c.Reason
		}
	}
	return ""
}
