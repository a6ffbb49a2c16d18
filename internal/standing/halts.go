package standing

import (
	"math"
	"slices"
)

// A halt says that the exact checks missed an error, so no grade from before it can be relied on. Each such step is
// in doubt unless it led to the checkpoint that an operator trusts. What the job goes on from is no sign of that,
// since a job also restarts by itself.

var halted = &Finding{
	Kind:   Halted,
	Detail: "it has steps from before the run was halted, whose checks may have missed an error, and no operator has trusted them",
}

// haltedSteps returns the steps of a segment that are from before a halt, and not trusted.
func (e *evaluation) haltedSteps(s *Segment) (spans []span) {
	earliest := s.Attempt
	if s.UnlistedFrom != nil && s.From == nil {
		earliest = s.UnlistedFrom.Attempt
	}
	for _, halt := range e.halts {
		if earliest <= halt.LastAttempt {
			spans = append(spans, span{e.untrusted(halt.Lift, s), mark{finding: halted}})
		}
	}
	return spans
}

// untrusted returns a segment's steps from before a lift, if there is one, that did not lead to the chosen checkpoint.
func (e *evaluation) untrusted(l *Lift, s *Segment) interval {
	if l == nil {
		return allSteps
	}
	if e.trusted[l] == nil {
		e.trusted[l] = lastSteps{}
		e.trusted[l].add(l.Trusted, true)
	}
	if l.At.Segment == s {
		return interval{e.trusted[l][s], l.At.Step}
	}
	return interval{e.trusted[l][s], math.MaxUint32}
}

// wentBackPast reports whether a checkpoint was there when an operator chose another, to which it did not lead.
func (e *evaluation) wentBackPast(at State) bool {
	return slices.ContainsFunc(e.halts, func(halt Halt) bool {
		steps := e.untrusted(halt.Lift, at.Segment)
		return halt.Lift != nil && halt.Lift.Trusted.Segment != nil && steps.after < at.Step && at.Step <= steps.through &&
			(at.Attempt <= halt.LastAttempt || Point{at.Attempt, at.Step}.compare(halt.Lift.ChosenAfter) <= 0)
	})
}
