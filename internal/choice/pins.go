package choice

import (
	"errors"
	"slices"

	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// Pins returns the checkpoints that the job's retention must not delete, because each is the resume point of its
// grade, or would be if the next sample failed.
//
// check is like ProblemOf, but gives checkpoint.ErrUnfinished for files that are still being checked. waysBack returns
// the paths of the older checkpoints that a look back may send the job back to.
func (r Run) Pins(check func(judge.Checkpoint) error, waysBack func(newest judge.Checkpoint) []string) *pb.Feedback {
	feedback := &pb.Feedback{}
	add := func(paths ...string) {
		for _, path := range paths {
			if !slices.Contains(feedback.Pinned, path) {
				feedback.Pinned = append(feedback.Pinned, path)
			}
		}
	}
	// pin adds the newest usable checkpoint that is wanted, and returns it. Newer ones that are still being checked are
	// added too, and so is the one that would be recommended in the place of each.
	pin := func(t judge.Tolerance, wanted func(judge.Checkpoint) bool) (usable judge.Checkpoint) {
		unfinished := 0
		for c := range r.Tolerable(t, pb.Grade_sampled) {
			if !wanted(c) {
				continue
			}
			if err := check(c); err == nil || errors.Is(err, checkpoint.ErrUnfinished) {
				if add(c.Path, r.inPlace(t, c).Path); err == nil {
					return c
				} else if unfinished++; unfinished == MaxUnfinished {
					break
				}
			}
		}
		return usable
	}
	// pinEachGrade returns the newest of those that it has found usable.
	pinEachGrade := func(t judge.Tolerance) (newest judge.Checkpoint) {
		usable := map[pb.Grade]judge.Checkpoint{}
		for c := range r.Tolerable(t, pb.Grade_sampled) {
			if _, done := usable[c.Grade]; !done {
				usable[c.Grade] = pin(t, func(other judge.Checkpoint) bool { return other.Grade == c.Grade })
			}
			if newest.Certificate == nil && usable[c.Grade].Certificate == c.Certificate {
				newest = c
			}
		}
		return newest
	}
	newest := pinEachGrade(judge.NotWithdrawn)
	if newest.Certificate == nil {
		return feedback
	}
	if newest.Grade != pb.Grade_clean { // No failure of the next sample could withdraw this one.
		pin(judge.NotWithdrawn, func(c judge.Checkpoint) bool {
			return c.Step == 0 || c.Grade == pb.Grade_clean || !isAfter(c, newest.LastPassedSample)
		})
	}
	held := r.Doubtful()
	if held.Checkpoints > 0 { // Those that are recommended, those that could be accepted, and the one to prove.
		pinEachGrade(judge.NoDoubt)
		pinEachGrade(judge.AnyDoubt)
		pin(judge.AnyDoubt, func(c judge.Checkpoint) bool { return !isAfter(c, held.ToProve) && !isAfter(held.ToProve, c) })
	}
	if add(waysBack(newest)...); newest.AwaitsTrust { // Retention then deletes nothing, since the operator may choose any.
		return feedback
	}
	// Retention keeps all that is newer than `certified`. A job that goes on after a withdrawal is offered
	// nothing new, and would fill its disk.
	if held.Newest.Doubt.Withdrawn && !isAfter(newest, held.Newest) {
		newest = held.Newest
	}
	feedback.Certified = &pb.Point{Attempt: newest.Attempt, Step: newest.Step}
	return feedback
}
