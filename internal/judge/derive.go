package judge

import (
	"cmp"
	"maps"
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/standing"
)

// The ledger keeps entries, and a run's facts are derived from them here, whichever release wrote them. So there is
// one way of answering, and nothing to convert.

// derivation states what a judge knows as facts.
type derivation struct {
	*Judge
	known standing.Facts
	// An attempt is one segment. If lineages differ on where it began, it is a segment for each of them.
	segments  map[standing.Segment]*segment
	ofAttempt map[uint32][]*segment
	// resumedFrom lists the attempts that began at each point.
	resumedFrom map[point][]uint32
}

type segment struct {
	*standing.Segment
	// next is the last one that began from it. Most lineages go that way, which spares a look in the map.
	next *segment
}

// derive works out the standings of the checkpoints in the index, and those of some other states.
func (j *Judge) derive(marks []Mark, asked map[string]*pb.Lineage) *View {
	d := &derivation{Judge: j, segments: map[standing.Segment]*segment{}, ofAttempt: map[uint32][]*segment{}, resumedFrom: map[point][]uint32{}}
	d.stateCheckpoints()
	keys := slices.Sorted(maps.Keys(asked)) // They come after those, so that no certificate's history depends on them.
	for _, key := range keys {
		d.stateUncertified(asked[key])
	}
	d.stateHalts()
	d.stateAccusations()
	d.stateCases()
	d.stateDoubts()
	d.stateLookBacks()
	d.stateOrigins(marks)
	d.stateNoted()
	all, certified := standing.Of(d.known), len(j.checkpoints.all)
	v := &View{Disputes: j.checkpoints.disputes, BeganAgain: j.BeganAgain(), standings: all[:certified], ofAsked: map[string]standing.Standing{}}
	for i, key := range keys {
		v.ofAsked[key] = all[certified+i]
	}
	if newest, sum := v.show(j.checkpoints.all), &v.doubtful; sum.Checkpoints > 0 {
		steps, hasOthers := standing.ToClear(d.known, d.known.Checkpoints[newest], maxAncestors+1)
		sum.ToReplay, sum.ReplaysSuffice = j.toReplay(steps), len(steps) > 0 && !hasOthers && !sum.Newest.Doubt.Dissent && !sum.BeyondProof
	}
	return v
}

// segmentOf states the segments that led to a state. earlier are the checkpoints from before it.
func (d *derivation) segmentOf(c descendant, earlier []*Checkpoint) *segment {
	ancestors, s, from := c.GetAncestors(), &segment{}, point{}
	if len(ancestors) >= maxAncestors { // It may not list all that led to it, but an earlier one will have.
		from, ancestors = pointOf(ancestors[0]), ancestors[1:]
		if known := d.ofAttempt[from.attempt]; len(known) > 0 {
			s = known[0]
		} else {
			s = d.afterUnlisted(from, c.GetFirstAttempt(), earlier)
		}
	}
	for _, last := range ancestors {
		s, from = d.segmentAfter(s, from, last.GetAttempt()), pointOf(last)
	}
	return d.segmentAfter(s, from, c.GetAttempt())
}

// segmentAfter returns that of an attempt which began at a point of another segment.
func (d *derivation) segmentAfter(s *segment, from point, attempt uint32) *segment {
	next := standing.Segment{Attempt: max(attempt, 1), From: s.Segment, StartStep: from.step}
	if s.next != nil && *s.next.Segment == next {
		return s.next
	}
	if s.next = d.segments[next]; s.next == nil {
		s.next, d.resumedFrom[from] = d.stateSegment(next), append(d.resumedFrom[from], attempt)
	}
	return s.next
}

// afterUnlisted states a segment whose beginning no checkpoint lists. The newest one that may have led to it stands
// for the rest, and all steps since then count too.
func (d *derivation) afterUnlisted(last point, firstAttempt uint32, earlier []*Checkpoint) *segment {
	s := standing.Segment{Attempt: max(last.attempt, 1), UnlistedFrom: &standing.Point{Attempt: firstAttempt}}
	for i, c := range slices.Backward(earlier) {
		if firstAttempt <= c.Attempt && c.Attempt < last.attempt && c.Step <= last.step && c.Grade >= pb.Grade_sampled && c.Dispute == "" {
			s.From, s.StartStep = d.segmentOf(c.Certificate, earlier[:i]).Segment, c.Step
			s.UnlistedFrom = &standing.Point{Attempt: c.Attempt, Step: c.Step + 1}
			break
		}
	}
	return d.stateSegment(s)
}

func (d *derivation) stateSegment(s standing.Segment) *segment {
	stated := &segment{Segment: &s}
	d.segments[s], d.ofAttempt[s.Attempt] = stated, append(d.ofAttempt[s.Attempt], stated)
	return stated
}

// stateSave states a checkpoint, and whether it has a clean copy or a verifier differs from it.
func (d *derivation) stateSave(in *segment, of original) *standing.Checkpoint {
	saved := &standing.Checkpoint{State: standing.State{Segment: in.Segment, Step: of.step}}
	saved.Proved, _ = d.doubts.copied.get(of)
	if refuted, _ := d.doubts.refuted.get(of.point); refuted {
		saved.Findings = append(saved.Findings, &standing.Finding{Kind: standing.Refuted, Detail: reasonRefuted})
	}
	d.known.Checkpoints = append(d.known.Checkpoints, saved)
	return saved
}

func (d *derivation) stateCheckpoints() {
	for i, c := range d.checkpoints.all {
		saved := d.stateSave(d.segmentOf(c.Certificate, d.checkpoints.all[:i]), originalOf(c.Certificate))
		if c.Grade == pb.Grade_clean {
			saved.Proved, saved.ComparedPassed = true, !isFrameworksCopy(c.Certificate)
		} else if c.Earned == pb.Grade_clean { // It is a copy itself, and has not been certified as one.
			saved.Proved = false
		}
		if c.Dispute != "" || c.Grade == pb.Grade_tainted || max(c.Earned, c.Grade) <= pb.Grade_tainted {
			saved.Findings = append(saved.Findings, &standing.Finding{Kind: standing.Rejected, Detail: cmp.Or(c.Dispute, c.Reason)})
		}
	}
}

func (d *derivation) stateUncertified(l *pb.Lineage) standing.State {
	saved := d.stateSave(d.segmentOf(l, d.checkpoints.all), original{point: pointOf(l)})
	if slices.Contains(d.noted.disputed, nameOfState(pointOf(l), l.State)) {
		saved.Findings = append(saved.Findings, &standing.Finding{Kind: standing.Rejected})
	}
	return saved.State
}
