package server

import (
	"context"
	"slices"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// Only a clean checkpoint is recommended, since every screen misses some errors. A newer one of a lesser grade is
// shown beside it, as unproved.

// unprovedAfter looks for the newest usable screened checkpoint, or else sampled one, that is in no doubt and newer
// than the recommended one. One of step 0 has no step that could have lowered its grade, so it is the last choice.
// The answer is not available if there is none, but still lists those that are lost.
func (r *run) unprovedAfter(ctx context.Context, recommended *api.NewestCleanResponse, t judge.Tolerance, unusable ...*api.FileCheck) *api.NewestCleanResponse {
	t.Doubtful, t.Withdrawn = false, false
	found := &api.NewestCleanResponse{}
	if !r.hasUnproved(t, recommended) {
		return found
	}
	for _, grade := range []pb.Grade{pb.Grade_screened, pb.Grade_sampled} {
		c := r.newestOf(ctx, t, grade, &api.NewestCleanRequest{Unusable: unusable})
		c.Lost = slices.DeleteFunc(c.Lost, func(lost *api.CheckpointStatus) bool { return lost.Grade == pb.Grade_clean })
		c.Available = c.Available && c.Grade != pb.Grade_clean && (c.Step > 0 || r.inDoubt(t.Noted...).Checkpoints == 0)
		if c.Available && c.Step > 0 {
			return c
		}
		if !found.Available {
			found = c
		}
	}
	return found
}

// hasUnproved reports whether a checkpoint of a lesser grade is newer than the recommended one. It reads no files.
func (r *run) hasUnproved(t judge.Tolerance, recommended *api.NewestCleanResponse) bool {
	for c := range r.resumable(t, pb.Grade_sampled, nil) {
		if recommended.Available && !isAfter(c, recommended) {
			break
		}
		if c.Grade != pb.Grade_clean {
			return true
		}
	}
	return false
}

// showUnproved returns nil if unprovedAfter found none.
func (r *run) showUnproved(c *api.NewestCleanResponse) *api.Unproved {
	if !c.Available {
		return nil
	}
	shown := &api.Unproved{Checkpoint: showOffer(c)}
	if c.Step > 0 {
		shown.VerifyCommand, shown.NoProof = r.verifyCommand(c.Path, c.Screening)
	}
	return shown
}

// showOffer returns nil if no checkpoint is on offer.
func showOffer(c *api.NewestCleanResponse) *api.CheckpointStatus {
	if !c.Available {
		return nil
	}
	return &api.CheckpointStatus{
		Attempt: c.Attempt, Step: c.Step, Grade: c.Grade, Path: c.Path, Available: true, State: c.State, MissChance: c.MissChance,
		Screening: c.Screening, Time: c.Time, Unseen: c.Unseen,
	}
}
