package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/proof"
)

// mostRetries lets a proof pass over each copy that a follower keeps, and then turn to a restart.
const mostRetries = keptCopies + 1

// mostRepeats lets a script with several phases resume them as the run did, and then show that it repeats.
const mostRepeats = 2

// prove returns a clean and intact copy of the checkpoint at a path.
func (v verifier) prove(ctx context.Context, path string) (*api.CheckpointStatus, error) {
	run, err := v.look(ctx)
	if err != nil {
		return nil, err
	}
	target, err := findCheckpoint(run, path)
	if err != nil {
		return nil, err
	}
	defer v.q.markExports(ctx, v.run, run.Folder)
	v.since, v.matchedWithout = run.ProvedBefore(target), new([]string)
	proved, err := v.try(ctx, target)
	if err == nil {
		v.giveBack(ctx, proved, proved.Step)
	}
	return proved, err
}

// afterDifference returns the verifier for another try, if the job has asked for one. A fault gives the same
// difference from every start, so it costs one more try. A start that is known to be inexact counts as none.
func (v verifier) afterDifference(folder *proof.Folder) (_ verifier, again bool) {
	found, start, asked := folder.Retry()
	if start == proof.Again {
		v.firstStates = append(slices.Clone(v.firstStates), found)
		return v, len(v.firstStates) <= mostRepeats
	}
	if !asked || slices.Contains(v.found, found) || slices.Contains(v.passedOver, start) {
		return v, false
	}
	if found != proof.Inexact {
		v.found = append(slices.Clone(v.found), found)
	}
	if start != "" {
		v.passedOver = append(slices.Clone(v.passedOver), start)
	}
	return v, len(v.found) <= mostRetries
}

// retry has next prove the target from another start. It returns nothing if there is none.
func (v verifier) retry(ctx context.Context, next verifier, run proof.Run, target *api.CheckpointStatus) (*api.CheckpointStatus, error) {
	if len(next.firstStates) > len(v.firstStates) {
		fmt.Fprintln(v.q.err, "The script may not repeat its own results. Starting it once more.")
		return next.try(ctx, target)
	}
	earlier, isInexact := len(next.passedOver) > len(v.passedOver), len(next.found) == len(v.found)
	if earlier {
		fmt.Fprintln(v.q.err, "The copy that this proof began at may explain that. Trying an earlier start.")
	}
	// If a start is known to be inexact, the run's own restarts will have been so too.
	if first := run.FirstToProve(target); first != target && (isInexact || !earlier) {
		fmt.Fprintf(v.q.err, "The run restarted from %s, which may explain that. Proving it first.\n", describeStep(first))
		if _, err := next.try(ctx, first); err != nil {
			return nil, err
		}
	} else if !earlier {
		return nil, nil
	}
	return next.try(ctx, target)
}

// giveBack proves the checkpoints that led to another, up to a step that has matched, while any is withdrawn. The
// newest comes first, since a loop's proof speaks for all that it passes. A framework's compares only its target.
func (v verifier) giveBack(ctx context.Context, heir *api.CheckpointStatus, matched uint32) {
	run, err := v.look(ctx)
	if err != nil || v.givingBack {
		return
	}
	v.found, v.passedOver, v.firstStates, v.givingBack = nil, *v.matchedWithout, nil, true
	for tried := map[string]bool{}; err == nil; {
		left := slices.DeleteFunc(run.WithdrawnBefore(heir, v.since), func(c *api.CheckpointStatus) bool { return c.Step > matched || tried[c.Path] })
		if len(left) == 0 {
			return
		}
		if len(tried) > 0 {
			slices.Reverse(left)
		}
		tried[left[0].Path] = true
		fmt.Fprintf(v.q.err, "The checkpoint at %s is withdrawn, though its steps match. Proving it too.\n", describeStep(left[0]))
		if _, err = v.try(ctx, left[0]); err == nil {
			run, err = v.look(ctx)
		}
	}
	fmt.Fprintln(v.q.err, err)
}

// proveByStretches proves the first stretch with as many ranks as the run had in it, and then the rest. It returns
// nothing if it has no way to start that many.
func (v verifier) proveByStretches(ctx context.Context, s proof.Stretch, target *api.CheckpointStatus) (*api.CheckpointStatus, error) {
	first, isLast := v, s.End.Attempt == target.Attempt && s.End.Step == target.Step
	if s.Ranks != s.Started {
		// The command has shown how many ranks it starts on a host.
		if first.need, first.resized = v.need*s.Ranks/s.Started, true; v.need == 0 || v.resized || v.need*s.Ranks%s.Started != 0 {
			return nil, nil
		} else if first.need > len(v.hosts) {
			return nil, exitError{exitFinding, fmt.Errorf("the proof of %s takes %d hosts, as the run had then, and there are %d", describeStep(s.End), first.need, len(v.hosts))}
		}
	} else if isLast {
		return nil, nil
	}
	fmt.Fprintf(v.q.err, "The run had %d ranks up to %s. Proving that stretch with as many.\n", s.Ranks, describeStep(s.End))
	if isLast {
		return first.try(ctx, target)
	}
	first.found, first.firstStates = nil, nil
	if _, err := first.try(ctx, s.End); err != nil {
		return nil, err
	}
	v.resized = false
	return v.try(ctx, target)
}
