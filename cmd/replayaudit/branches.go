package main

import (
	"slices"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// branches are a run's listed checkpoints, usable or not. A run that has gone back has several with one step, and
// only those that led to its newest are its own.
type branches []*api.CheckpointStatus

// newest returns the checkpoint that was written last, or nil.
func (b branches) newest() *api.CheckpointStatus {
	if len(b) == 0 {
		return nil
	}
	return slices.MaxFunc(b, func(x, y *api.CheckpointStatus) int {
		return client.Point{Attempt: x.Attempt, Step: x.Step}.Compare(client.Point{Attempt: y.Attempt, Step: y.Step})
	})
}

// replaced reports whether the run has taken that step again since an attempt did, and is not known to have come
// to the same state.
func (b branches) replaced(attempt, step uint32, state string) bool {
	if b.newest().GetStep() < step {
		return false
	}
	owner := b.attemptThatTook(step)
	return owner != attempt && !slices.ContainsFunc(b, func(c *api.CheckpointStatus) bool {
		return c.Attempt == owner && c.Step == step && c.State == state
	})
}

// attemptThatTook returns the attempt in which the newest checkpoint's training took a step, or 0.
// One that saved nothing, as between two repairs, is taken to have gone on from the one before it.
func (b branches) attemptThatTook(step uint32) uint32 {
	began := map[uint32]*api.CheckpointStatus{}
	for _, c := range b {
		began[c.Attempt] = c
	}
	attempt := b.newest().GetAttempt()
	for attempt > 0 {
		switch c := began[attempt]; {
		case c == nil:
			attempt--
		case c.ResumedFrom.GetStep() < step || c.ResumedFrom == nil:
			return attempt
		default:
			attempt = min(c.ResumedFrom.Attempt, attempt-1)
		}
	}
	return 0
}

// laterThan returns the newest checkpoint, unless that is of the given state.
func (b branches) laterThan(attempt, step uint32, state string) *api.CheckpointStatus {
	if n := b.newest(); n.GetAttempt() > attempt && (n.Step != step || n.State != state) {
		return n
	}
	return nil
}

// spoiltEnd returns the newest checkpoint if it is tainted, as by a full disk, and no other save has its state.
func (b branches) spoiltEnd() []*api.CheckpointStatus {
	n := b.newest()
	isSaved := slices.ContainsFunc(b, func(c *api.CheckpointStatus) bool {
		return c.Step == n.Step && c.State == n.State && c.Grade != pb.Grade_tainted
	})
	if n == nil || isSaved {
		return nil
	}
	return []*api.CheckpointStatus{n}
}
