package client

import (
	"fmt"
	"os"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/notes"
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

// HeedingFolder wraps the service's NewestClean so that it heeds the doubts that the job has noted in folder.
// Their cases may still be waiting in the hosts' spools. With acceptDoubtful, a checkpoint in doubt will do.
func HeedingFolder(folder string, acceptDoubtful bool, ask func(*api.NewestCleanRequest) (*api.NewestCleanResponse, error),
) func(*api.NewestCleanRequest) (*api.NewestCleanResponse, error) {
	return func(request *api.NewestCleanRequest) (*api.NewestCleanResponse, error) {
		request.AcceptDoubtful, request.AcceptWithdrawn = acceptDoubtful, acceptDoubtful
		request.Noted = append(notesIn(folder, request.Run, "doubtful"), notesIn(folder, request.Run, "withdrawn")...)
		request.NotedAttempt, request.NotedTraining = notes.NewestLaunch(folder)
		return ask(request)
	}
}

func notesIn(folder, run, kind string) (noted []*api.NotedDoubt) {
	if folder == "" {
		return nil
	}
	doubts, _ := notes.Doubts(folder, kind)
	vetted := notes.Vetted(folder, run)
	for _, d := range doubts {
		if d.LastAttempt <= vetted && !d.Dissent {
			continue
		}
		n := &api.NotedDoubt{After: d.After, LastAttempt: d.LastAttempt, Withdrawn: kind == "withdrawn"}
		if len(noted) < api.MaxUnusable/2 {
			noted = append(noted, n)
		} else { // To join them only widens the doubt.
			all := noted[0]
			all.After, all.LastAttempt = &pb.Point{Attempt: min(all.After.Attempt, n.After.Attempt)}, max(all.LastAttempt, n.LastAttempt)
		}
	}
	return noted
}
