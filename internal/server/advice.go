package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// mostTargets bounds how many checkpoints' files are looked for. A framework prunes the oldest first.
const mostTargets = 8

// racy is what a job lists as unseen once its backward pass has given two results: RACY in record/screening.py.
const racy = "even in a sample, errors in the backward pass outside products: it never repeats"

const (
	neverProved   = "No proof can pass: the job's backward pass is not deterministic, or it had one device, or it was first audited in mid-run."
	notReproduced = "Another host did not reproduce the newest. If that host may have erred, a proof on yet other hosts gives it back."
)

// advise says which proof to try for the checkpoints in doubt, or why there is none.
func (r *run) advise(ctx context.Context, shown *api.Doubtful, sum judge.Doubtful, noted []judge.Note) {
	if shown.VerifyCommand, shown.NoProof = r.verifyCommand(sum.ToProve.Path, sum.Newest.Screening); sum.BeyondProof || shown.NoProof != "" {
		return
	}
	r.entries.RLock()
	advice := r.judge.Advise(sum, mostTargets, noted...)
	r.entries.RUnlock()
	if i := slices.IndexFunc(advice.Targets, func(c judge.Checkpoint) bool { return r.hasFilesForAProof(ctx, c) }); i >= 0 {
		c := advice.Targets[i]
		shown.ToProve = &pb.Point{Attempt: c.Attempt, Step: c.Step}
		if shown.VerifyCommand, shown.NoProof = r.verifyCommand(c.Path, c.Screening); advice.Failed && shown.NoProof == "" {
			shown.NoProof = fmt.Sprintf("%s The newest that no proof has failed for is of step %d.", notReproduced, c.Step)
		}
		return
	}
	shown.VerifyCommand, shown.NoProof = "", "None that is in doubt has the files that a proof needs."
	if advice.Failed {
		shown.NoProof = notReproduced + " No earlier one in doubt is left to prove."
	}
	if !advice.HasOther {
		shown.NoProof += " So the run has no clean checkpoint, and must otherwise begin again."
	}
}

// hasFilesForAProof is true for a loop's checkpoint even if it was pruned, since its step logs are enough.
func (r *run) hasFilesForAProof(ctx context.Context, c judge.Checkpoint) bool {
	if filepath.Base(c.Path) == fmt.Sprintf("attempt-%d-step-%d", c.Attempt, c.Step) {
		return true
	}
	err := r.files.check(ctx, c)
	return err == nil || errors.Is(err, checkpoint.ErrUnfinished)
}

// verifyCommand returns the command that proves a checkpoint, or else why no proof can pass.
func (r *run) verifyCommand(path string, checks *pb.Screening) (command, noProof string) {
	r.entries.RLock()
	hasNoProof := r.judge.HasNoProof(path)
	r.entries.RUnlock()
	if hasNoProof || slices.Contains(checks.GetUnseen(), racy) {
		return "", neverProved
	}
	// The folder also leads to a run that has its own service.
	run := cmp.Or(r.describe().Folder, identity.Exact(r.name))
	return fmt.Sprintf("replayaudit verify %s --checkpoint %s -- YOUR TORCHRUN COMMAND", shellWord(run), shellWord(path)), ""
}
