package client

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// What a run's own folder says, which the service may not have heard yet or may have lost.
// python/replayaudit/record/folder.py writes it.

// HasCheckpoints reports whether a run's folder holds checkpoints of the audit's own from after step 0.
func HasCheckpoints(folder string) bool {
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		var attempt, step uint32
		if _, err := fmt.Sscanf(entry.Name(), "attempt-%d-step-%d", &attempt, &step); err == nil && step > 0 {
			return true
		}
	}
	return false
}

// HeedingFolder wraps the service's NewestClean so that it passes over the checkpoints that the job has noted
// as withdrawn in folder. The case that withdraws them may still be waiting in the hosts' spools.
func HeedingFolder(folder string, ask func(*api.NewestCleanRequest) (*api.NewestCleanResponse, error),
) func(*api.NewestCleanRequest) (*api.NewestCleanResponse, error) {
	return func(request *api.NewestCleanRequest) (*api.NewestCleanResponse, error) {
		for {
			answer, err := ask(request)
			if err != nil || !answer.Available || answer.Grade == pb.Grade_clean || !isWithdrawn(folder, answer.Attempt, answer.Step) {
				return answer, err
			}
			if len(request.Unusable) == api.MaxUnusable {
				return nil, fmt.Errorf("the newest %d checkpoints are withdrawn", api.MaxUnusable)
			}
			id := checkpoint.ID(&pb.Checkpoint{Path: answer.Path, Files: answer.Files})
			request.Unusable = append(request.Unusable, &api.FileCheck{Id: id, Problem: "the job has withdrawn it, since a sample or a proof failed"})
		}
	}
}

func isWithdrawn(folder string, attempt, step uint32) bool {
	if folder == "" || step == 0 {
		return false
	}
	entries, _ := os.ReadDir(filepath.Join(folder, "withdrawn"))
	for _, entry := range entries {
		var afterAttempt, afterStep, lastAttempt uint32
		_, err := fmt.Sscanf(entry.Name(), "%d-%d-%d", &afterAttempt, &afterStep, &lastAttempt)
		if err == nil && attempt <= lastAttempt && cmp.Or(cmp.Compare(attempt, afterAttempt), cmp.Compare(step, afterStep)) > 0 {
			return true
		}
	}
	return false
}
