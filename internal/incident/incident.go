// Package incident puts a run's status into the answers that an operator wants after a fault: what happened, whether the
// bad step was applied, what is going on, and how long that will take. `status` and the dashboard both show them.
package incident

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/lookback"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// NotRecoverable is the headline for a supervised job that would need a person after a naming.
const NotRecoverable = "not recoverable"

// Fault is a run's newest naming or lone suspect.
type Fault struct {
	At *pb.Point
	// Chip is the named one. Without it, Host is the lone suspect.
	Chip, Host string
	// InReplay says that the chip was checking another's work, and Saved that a checkpoint holds the wrong result.
	InReplay, Saved bool
	// Repaired says that the named chip has since been.
	Repaired bool
}

func answer(tone api.Answer_Tone, headline, format string, args ...any) *api.Answer {
	return &api.Answer{Tone: tone, Headline: headline, Text: fmt.Sprintf(format, args...)}
}

func at(p *pb.Point) string { return fmt.Sprintf("step %d of attempt %d", p.Step, p.Attempt) }

// DoubtAhead returns a run's checkpoints in doubt, unless the job has left them behind.
func DoubtAhead(r *api.RunStatus) *api.Doubtful {
	if r.Doubtful.GetLeftBehind() {
		return nil
	}
	return r.Doubtful
}

// Tell adds the answers to a status. fault is nil if the run has had none of its own.
func Tell(r *api.RunStatus, fault *Fault) {
	if happened := whatHappened(r, fault); happened != nil {
		r.Incident = &api.Incident{Happened: happened, Applied: wasApplied(r, fault)}
	}
	Update(r)
}

// Update works out the answers that depend on the status's Supervision.
func Update(r *api.RunStatus) {
	if r.Recoverable = recoverable(r); r.Incident != nil {
		r.Incident.Now, r.Incident.HowLong = present(r)
		r.Incident.Over = DoubtAhead(r) == nil && r.FirstBad == nil && r.Halted == "" && r.Lacks == "" && !slices.ContainsFunc(r.LookBacks, isAlive)
	}
}

func whatHappened(r *api.RunStatus, fault *Fault) *api.Answer {
	errors := unseenErrors(r)
	switch d := DoubtAhead(r); {
	case fault != nil && fault.Repaired:
		return answer(api.Answer_warn, fmt.Sprint("A fault at step ", fault.At.Step), "Chip %s got a wrong result at %s. It was named, and has been repaired.", fault.Chip, at(fault.At))
	case fault != nil && fault.Chip != "":
		return answer(api.Answer_bad, fmt.Sprint("A fault at step ", fault.At.Step), "Chip %s got a wrong result at %s, and is named.", fault.Chip, at(fault.At))
	case fault != nil:
		return answer(api.Answer_bad, fmt.Sprint("A fault at step ", fault.At.Step), "An error at %s points to host %s alone, without proof.", at(fault.At), fault.Host)
	case len(errors) > 0:
		return answer(api.Answer_bad, fmt.Sprint("A fault at step ", errors[0].Step), "Replays on two other hosts agree against %s.", at(errors[0]))
	case d != nil:
		return answer(api.Answer_warn, fmt.Sprintf("Step %d is in doubt", d.Newest.Step), "No chip is named in this run, but %s.", d.Newest.Doubt)
	}
	return nil
}

// unseenErrors are those that look backs have found, earliest first.
func unseenErrors(r *api.RunStatus) (all []*pb.Point) {
	for _, l := range r.LookBacks {
		all = append(all, l.Differed...)
	}
	slices.SortFunc(all, func(a, b *pb.Point) int {
		return cmp.Or(cmp.Compare(a.Step, b.Step), cmp.Compare(a.Attempt, b.Attempt))
	})
	return all
}

func wasApplied(r *api.RunStatus, fault *Fault) *api.Answer {
	d, errors := DoubtAhead(r), unseenErrors(r)
	switch {
	case r.FirstBad != nil:
		return answer(api.Answer_bad, "Yes", "The job has trained on from %s, which is wrong.", at(r.FirstBad))
	case d.GetErredAt() != nil:
		return answer(api.Answer_bad, "An earlier one was", "No check saw the error at %s. All that it led to is withdrawn.", at(d.ErredAt))
	case d.GetNewest().GetWithdrawn():
		return answer(api.Answer_warn, "One may have been", "The newest checkpoint is withdrawn: %s.", d.Newest.Doubt)
	case d == nil && len(errors) > 0:
		return answer(api.Answer_good, "An earlier one was, and is undone", "No check saw the error at %s. The job has gone back to before it.", at(errors[0]))
	case fault == nil:
		return answer(api.Answer_warn, "None is known", "No check has failed in this run.")
	case fault.Saved:
		return answer(api.Answer_warn, "Yes, and undone", "The job has gone back to before it.")
	case d != nil:
		return answer(api.Answer_warn, "No", "But the chip may have erred before, unseen.")
	case r.Doubtful.GetWithdrawn() > 0:
		return answer(api.Answer_good, "An earlier one may have been, and is undone", "The job has gone back to before the withdrawn steps.")
	case fault.InReplay:
		return answer(api.Answer_good, "No", "The chip was only checking another's work.")
	}
	return answer(api.Answer_good, "No", "The wrong result is not in the job's weights.")
}

func isAlive(l *pb.LookBack) bool { return l.Running && !lookback.HasDied(l) }

func isSupervised(r *api.RunStatus) bool { return r.Supervision != nil && !r.Supervision.Ended }

// present says what is going on, and how long that will take.
func present(r *api.RunStatus) (now, howLong *api.Answer) {
	job := fmt.Sprintf("The job is training, at step %d.", r.Step)
	if state := r.Activity.GetState(); state == pb.Activity_ended {
		job = "The job is not running."
	} else if state == pb.Activity_silent {
		job = "The job is silent, and may still be running."
	}
	s, d := r.Supervision, DoubtAhead(r)
	waits := answer(api.Answer_warn, "Until someone acts", "No supervisor is seen to be at work.")
	if isSupervised(r) {
		waits = answer(api.Answer_busy, "Too early to say", "The supervisor acts by itself.")
	} else {
		s = nil
	}
	if i := slices.IndexFunc(r.LookBacks, isAlive); i >= 0 {
		l := r.LookBacks[i]
		return answer(api.Answer_busy, "Looking back", "Other hosts replay the earlier steps of %s. %s", l.Chip.GetName(), job),
			progress(float64(l.SecondsLeft), l.StepsDone, l.Steps, "%d of %d steps are replayed.", l.StepsDone, l.Steps)
	}
	switch {
	case s.GetProving() != nil:
		left := s.SecondsPerStep * float64(s.Proving.Step)
		if left > 0 {
			left = max(1, left-time.Since(s.ProvingSince.AsTime()).Seconds())
		}
		return answer(api.Answer_busy, "Proving a checkpoint", "The job waits while other hosts repeat the steps up to %s.", at(s.Proving)),
			progress(left, 0, 0, "That is at the job's own pace. An error in those steps would take another proof.")
	case r.Halted != "":
		return answer(api.Answer_bad, "The run is halted", "%s", job), answer(api.Answer_warn, "Until someone acts", "Only a person can lift a halt.")
	case r.Lacks != "":
		return answer(api.Answer_bad, "Nothing is offered", "The ledger may lack some of the run's findings. %s", job), waits
	case r.FirstBad != nil:
		return answer(api.Answer_bad, "The job must go back", "%s", job), waits
	case r.Step < s.GetRedoThrough() && d == nil:
		return answer(api.Answer_busy, "Doing steps again", "No doubt is left, and the job is making up its steps. %s", job),
			progress(s.SecondsPerStep*float64(s.RedoThrough-r.Step), r.Step, s.RedoThrough, "It had come to step %d.", s.RedoThrough)
	case d == nil:
		return answer(api.Answer_good, "No doubt is left", "%s", job), answer(api.Answer_good, "Done", "There is nothing to wait for.")
	case d.ErredAt != nil:
		return answer(api.Answer_warn, "The job must go back", "It can go on from before step %d. %s", d.ErredAt.Step, job), waits
	}
	return answer(api.Answer_warn, "Earlier steps are in doubt", "%s", job), waits
}

// progress takes 0 seconds for a time that is not known.
func progress(seconds float64, done, total uint32, format string, args ...any) *api.Answer {
	a := answer(api.Answer_busy, "Too early to say", format, args...)
	if a.Done, a.Total = done, total; seconds > 0 && seconds < math.MaxInt32 {
		a.Headline = "About " + (time.Duration(math.Ceil(seconds)) * time.Second).String()
	}
	return a
}

// recoverable says whether a running supervisor would bring the job through a naming.
func recoverable(r *api.RunStatus) *api.Answer {
	s := r.Supervision
	if !isSupervised(r) {
		return nil
	}
	whyNot := s.NoReplay
	if whyNot == "" && r.Log != nil && !r.Log.On {
		whyNot = "the log is off: " + r.Log.Reason
	}
	// Steps that are proved need no replay. Of the rest, a look back needs those before the naming, and as many before an error.
	proved, logged := r.Resume.GetStep(), uint32(math.MaxUint32)
	if from := r.Log.GetKeptFromStep(); from > proved+1 {
		logged = max(r.Step+1, from) - from
	}
	if whyNot == "" && logged < judge.ExcusingSteps {
		whyNot = fmt.Sprintf("the log has only the last %d steps, and a look back needs %d; raise REPLAYAUDIT_REPLAY_LOG_SPACE", logged, judge.ExcusingSteps)
	}
	if step := r.Log.GetScoredStep(); whyNot == "" && step > 0 {
		whyNot = fmt.Sprintf("the job reads scores that may steer it, as after step %d", step)
	}
	const matched, hadGaps = "a spare has replayed %s from the log, bit for bit", "the log had gaps up to about step %d, and a naming would send the job back to before them"
	gap := r.Log.GetLastGapStep()
	switch isTooLong := uint64(r.Step) > uint64(proved)+uint64(s.MostRedone); {
	case s.Spares == 0 && !s.GoesOnWithoutSpares:
		return answer(api.Answer_warn, NotRecoverable, "no spare is left, so the job would stop after another naming")
	case r.Grade == pb.Grade_clean || s.Verifies:
		return answer(api.Answer_good, "recoverable", "its checkpoints are proved, so the job would go on from the newest")
	case whyNot == "" && gap > proved && gap+judge.ExcusingSteps > r.Step && isTooLong:
		return answer(api.Answer_warn, "not known to be recoverable", hadGaps, gap)
	case whyNot == "" && gap > proved && !isTooLong:
		return answer(api.Answer_warn, "recoverable only by repeating its steps", hadGaps, gap)
	case whyNot == "" && logged < 2*judge.ExcusingSteps:
		return answer(api.Answer_warn, "not known to be recoverable", "the log has the last %d steps, so an error over %d steps old could not be undone; raise REPLAYAUDIT_REPLAY_LOG_SPACE",
			logged, logged-judge.ExcusingSteps)
	case whyNot == "" && s.Replayed != nil && r.Log != nil && r.Log.ReachSteps != nil && *r.Log.ReachSteps < 2*judge.ExcusingSteps:
		return answer(api.Answer_warn, "recoverable", matched+". That will not last: the log has room for %d steps, and a long run needs %d; raise REPLAYAUDIT_REPLAY_LOG_SPACE",
			at(s.Replayed), *r.Log.ReachSteps, 2*judge.ExcusingSteps)
	case whyNot == "" && s.Replayed != nil:
		return answer(api.Answer_good, "recoverable", matched, at(s.Replayed))
	case isTooLong && whyNot != "":
		return answer(api.Answer_bad, NotRecoverable, "a naming could put more than %d steps in doubt, and no replay would clear them: %s", s.MostRedone, whyNot)
	case whyNot != "":
		return answer(api.Answer_warn, "recoverable only by repeating its steps", "that holds for %d steps, and no replay would clear them: %s", s.MostRedone, whyNot)
	}
	return answer(api.Answer_busy, "not yet known to be recoverable", "no spare has replayed a step of this start yet")
}
