package judge

import (
	"math"

	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/pb/factpb"
	"github.com/replayaudit/replayaudit/internal/standing"
)

// MaxNoted bounds the facts that a run may have from its folder.
const MaxNoted = 1 << 14

// noted is what has come from the run's folder. The evidence for it may still be in the hosts' spools, or lost.
type noted struct {
	facts map[fact.ID]*factpb.Fact
	start *factpb.Start
	// hasUnread says that a later release has stated something.
	hasUnread bool
	// Only OfFolder sets these. A ledger has its own.
	proofs   []Proof
	disputed []string
}

// Proof is a clean copy that a run's folder shows.
type Proof struct {
	Attempt, Step uint32
	// A framework's proof does not speak for the checkpoints that it only passes.
	OfFramework bool
}

// Folder is all that a run's folder says of its states.
type Folder struct {
	Facts  []*factpb.Fact
	Proofs []Proof
	// Refuted are the checkpoints whose contents a verifier differs from.
	Refuted   []*pb.Point
	Origins   []*pb.Origin
	Distrust  []Distrust
	LookBacks []*pb.LookBack
}

// OfFolder returns a judge that knows only a folder, for those who cannot ask the run's service. Give it to Inherit and
// StandingsOf.
func OfFolder(run string, f Folder) *Judge {
	j := New(run, nil)
	j.noted.proofs, j.launches.origins = f.Proofs, f.Origins
	for _, each := range f.Facts {
		j.Note(each)
	}
	for _, at := range f.Refuted {
		j.doubts.refuted.put(pointOf(at), true)
	}
	for _, p := range f.Proofs { // A checkpoint's own proof deletes the note, so one that is there is newer.
		if refuted, _ := j.doubts.refuted.get(point{p.Attempt, p.Step}); !refuted {
			j.doubts.copied.put(original{point: point{p.Attempt, p.Step}}, true)
		}
	}
	for _, l := range f.LookBacks {
		j.doubts.lookBacks.apply(&pb.Entry{Body: &pb.Entry_LookBack{LookBack: l}})
	}
	for _, d := range f.Distrust {
		j.believe(d)
	}
	return j
}

// OpenSampleCase names the case of a failed sample until that has cast its doubts.
func OpenSampleCase(attempt, step uint32) string {
	return "open sample at " + point{attempt, step}.String()
}

// Lacks reports whether a fact from the folder would tell the ledger anything.
func (j *Judge) Lacks(f *factpb.Fact) bool {
	if s := f.GetStart(); s != nil && (!j.BeganAgain() || s.Attempt < j.noted.start.GetAttempt()) {
		return false
	}
	return j.noted.facts[fact.IDOf(f)] == nil
}

// Note takes in a fact from the folder, once the ledger has it.
func (j *Judge) Note(f *factpb.Fact) {
	n := &j.noted
	if j.standings.forget(); fact.Check(f, j.run) != nil {
		n.hasUnread = true
		return
	}
	if s := f.GetStart(); s != nil && s.Attempt >= n.start.GetAttempt() {
		n.start = s
	}
	if n.facts == nil {
		n.facts = map[fact.ID]*factpb.Fact{}
	}
	n.facts[fact.IDOf(f)] = f
}

func (d *derivation) stateNoted() {
	closed := map[string]bool{}
	for at := range d.doubts.closed.values {
		closed[OpenSampleCase(at.attempt, at.step)] = true
	}
	kinds := map[factpb.Finding_Kind]standing.Kind{
		factpb.Finding_missed: standing.Missed, factpb.Finding_dissent: standing.Dissent, factpb.Finding_doubted: standing.Doubted,
	}
	for _, each := range d.noted.facts {
		if f := each.GetFinding(); f != nil && (!closed[f.Case] || f.Kind == factpb.Finding_dissent) {
			var accused []standing.Chip
			for _, chip := range f.Accused {
				accused = append(accused, standing.Chip{ID: fact.Chip(chip.Id)})
			}
			d.find(kinds[f.Kind], period(pointOf(f.During.First), pointOf(f.During.Last)), "", accused...)
		}
	}
	if d.noted.hasUnread {
		d.find(standing.Unfollowed, period(point{}, point{math.MaxUint32, math.MaxUint32}), "a later release has recorded something about its history; upgrade to read that")
	}
	for _, p := range d.noted.proofs { // These need no lineages, which a folder does not keep for the copies that it has pruned.
		for _, s := range d.ofAttempt[p.Attempt] {
			at := standing.State{Segment: s.Segment, Step: p.Step}
			d.known.Checkpoints = append(d.known.Checkpoints, &standing.Checkpoint{State: at, Proved: true, ComparedPassed: !p.OfFramework})
		}
	}
}

// NewestStart says which training the job goes on with. The run's folder has that from the start's first moment.
// Without it, the newest report says.
func (j *Judge) NewestStart() *factpb.Start {
	if p := j.Progress(); p.Attempt > j.noted.start.GetAttempt() {
		return &factpb.Start{Attempt: p.Attempt, TrainingBegan: p.TrainingBegan()}
	}
	return j.noted.start
}
