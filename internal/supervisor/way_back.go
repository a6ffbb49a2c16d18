package supervisor

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/notes"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// If replays cannot end a doubt, the steps in doubt are done again without the faulty host. The job returns to a checkpoint
// that is in no doubt. Without one its hosts prove one, and failing that it begins again. See journal/proving-a-way-on.md.

var errNowhere = errors.New("there is nowhere to resume from")

// planAWayOn is plan, after a proof or from step 0 if nothing else is left.
func (c Config) planAWayOn(ctx context.Context, last start) (start, error) {
	next, err := c.plan(ctx, last)
	if errors.Is(err, errNowhere) && c.prove(ctx, slices.Concat(next.hosts, next.spares)) {
		next, err = c.plan(ctx, last) // Even failures change what there is to say.
	}
	if err != nil && !errors.Is(err, errNowhere) || next.doubt != nil || next.ordered {
		return next, err
	}
	now, unanswered := c.standing(ctx)
	switch {
	case unanswered != nil:
		return next, unanswered
	case now.doubt == nil:
		return next, err
	case c.isTooFar(now, next.step) && (err != nil || !sameFolder(c.Begin, next.resume)):
		return next, errors.Join(err, fmt.Errorf("to repeat the steps in doubt the job would go back from step %d to step %d, and --redo-at-most is %d; raise that to allow it",
			now.doubt.Newest.Step, next.step, c.mostRedone(now, next.step)))
	case err != nil && c.mayBeginAgain(now, next):
		c.Log.Warn("beginning again at step 0, since no checkpoint can be cleared of its doubt", "steps_to_redo", now.doubt.Newest.Step)
		next.fromScratch, next.accept, next.discardedThrough = true, c.Accept, max(now.run.Attempt, identity.Look(c.folderOf(now.run)).Attempt)
		err = nil
	}
	if err == nil && next.step < now.doubt.Newest.Step {
		pace := c.secondsPerStep(ctx, now.run)
		c.bulletin.post(func(s *api.Supervision) { s.RedoThrough, s.SecondsPerStep = now.doubt.Newest.Step, pace })
	}
	return next, err
}

// isTooFar reports whether only a person may take a job in doubt back to a step.
func (c Config) isTooFar(now standing, step uint32) bool {
	return c.Verify == nil && uint64(now.doubt.Newest.Step) > uint64(step)+uint64(c.mostRedone(now, step))
}

// mostRedone is how far a job in doubt may go back, if that is to a step. The error that a look back finds may be old
// already, and the job has trained on during the search.
func (c Config) mostRedone(now standing, step uint32) uint32 {
	if step > 0 && slices.ContainsFunc(now.run.LookBacks, func(l *pb.LookBack) bool { return l.StepsDone > 0 }) {
		return max(c.MostRedone, c.MostUndone)
	}
	return c.MostRedone
}

// hasWayBack reports whether a job in doubt could repeat its steps with no person's word.
func (c Config) hasWayBack(now standing, s start) bool {
	return now.doubt != nil && !c.isTooFar(now, now.fallback) && (now.fallback > 0 || c.mayBeginAgain(now, s))
}

// mayEndDoubt reports whether a new start in place of s could end the run's doubt with no person's word.
func (c Config) mayEndDoubt(ctx context.Context, s start) bool {
	now, err := c.standing(ctx)
	return err == nil && now.doubt != nil && (c.mayLookBack(ctx, now) || !c.AcceptDoubtful && (c.hasWayBack(now, s) || c.Prove != nil && c.mayProve(now)))
}

// mayBeginAgain reports whether a start at step 0 would repeat the run's steps, and end their doubt.
func (c Config) mayBeginAgain(now standing, s start) bool {
	folder := c.folderOf(now.run)
	beganLater := slices.ContainsFunc(notes.Origins(folder), func(o *pb.Origin) bool { return o.At.GetStep() > 0 })
	if now.doubt.Newest.Step > c.MostRedone || now.doubt.BeyondProof || now.run.Halted != "" || beganLater && c.Begin == "" || identity.Look(folder).Run == "" {
		return false
	}
	for each := range c.placed { // On the very same hosts it would only come to the same doubt.
		if !slices.Contains(s.hosts, each.host) {
			return true
		}
	}
	_, trainingBegan, _ := notes.ReadNewestLaunch(folder) // A person may have taken the named host out of Hosts.
	return now.doubt.ErredAt != nil || now.lastNamedIn >= max(trainingBegan, 1)
}

// secondsPerStep is the job's pace between its newest checkpoints, or 0 if they do not show it.
func (c Config) secondsPerStep(ctx context.Context, run *api.RunStatus) float64 {
	listed, _ := c.checkpoints(ctx, run)
	var newest *api.CheckpointStatus
	for _, each := range listed.GetCheckpoints() {
		if each.Rescue || each.Grade == pb.Grade_clean && run.Grade != pb.Grade_clean { // It was graded after an inquest or a proof.
			continue
		}
		if newest != nil && newest.Attempt == each.Attempt && newest.Step > each.Step {
			return max(0, newest.Time.AsTime().Sub(each.Time.AsTime()).Seconds()/float64(newest.Step-each.Step))
		}
		newest = each
	}
	return 0
}
