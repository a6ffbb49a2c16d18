package standing

import (
	"math"
	"slices"

	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/pb/factpb"
)

// A halt says that the exact checks missed an error, so no grade from before it can be relied on. Each such step is
// in doubt unless it led to the checkpoint that an operator trusts. What the job goes on from is no sign of that,
// since a job also restarts by itself.

func (a *answers) addChoice(t *factpb.Trust) {
	if len(a.choices) == 0 || t.Number > a.choices[0].Number {
		a.choices = []*factpb.Trust{t}
	} else if t.Number == a.choices[0].Number {
		a.choices = append(a.choices, t)
	}
}

// haltedSteps returns the steps of a segment that are from before a halt, and not trusted.
func (e *evaluation) haltedSteps(s *node) (spans []span) {
	for _, halt := range s.run.halts {
		if s.segment.Attempt > halt.LastAttempt {
			continue
		}
		steps := allSteps(mark{level: Doubtful, finding: halt, at: s})
		if choices := halt.answers.choices; len(choices) > 0 {
			steps.after, steps.through = math.MaxUint32, 0
			for _, t := range choices { // Where they differ, only what all trust is trusted.
				steps.after, steps.through = min(steps.after, e.trustedBy(t)[s]), max(steps.through, lastBeforeLift(t, s))
			}
		}
		spans = append(spans, steps)
	}
	return spans
}

// trustedBy returns the last step of each segment that led to the chosen checkpoint.
func (e *evaluation) trustedBy(t *factpb.Trust) map[*node]uint32 {
	steps := e.trusted[t]
	if steps == nil {
		steps = map[*node]uint32{}
		if len(t.Checkpoint) > 0 {
			if c := e.nodes[fact.ID(t.Checkpoint)]; c != nil && c.checkpoint != nil {
				c.run.addSteps(steps, c.savedIn, c.step())
			}
		}
		e.trusted[t] = steps
	}
	return steps
}

func lastBeforeLift(t *factpb.Trust, s *node) uint32 {
	if t.LiftedAt != nil && fact.ID(t.LiftedAt.Segment) == s.id {
		return t.LiftedAt.Step
	}
	return math.MaxUint32
}

// wentBackPast reports whether a checkpoint was there when an operator chose another, to which it did not lead.
func (e *evaluation) wentBackPast(c *node) bool {
	s := c.savedIn
	chose := func(t *factpb.Trust) bool { return len(t.Checkpoint) > 0 && c.step() <= lastBeforeLift(t, s) }
	return s.segment != nil && slices.ContainsFunc(s.run.halts, func(halt *finding) bool {
		isLeft := func(t *factpb.Trust) bool { return chose(t) && c.step() > e.trustedBy(t)[s] }
		return s.segment.Attempt <= halt.LastAttempt && slices.ContainsFunc(halt.answers.choices, isLeft)
	})
}
