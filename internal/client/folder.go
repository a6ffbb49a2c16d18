package client

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/replayaudit/replayaudit/internal/api"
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
		request.Noted = append(notesIn(folder, "doubtful"), notesIn(folder, "withdrawn")...)
		return ask(request)
	}
}

func notesIn(folder, kind string) (notes []*api.NotedDoubt) {
	if folder == "" {
		return nil
	}
	var names []string
	if kind == "withdrawn" { // First, as they move from there to the others.
		names = dissentsIn(folder)
	}
	entries, _ := os.ReadDir(filepath.Join(folder, kind))
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	for _, name := range names {
		n := &api.NotedDoubt{After: &pb.Point{}, Withdrawn: kind == "withdrawn"}
		if _, err := fmt.Sscanf(name, "%d-%d-%d", &n.After.Attempt, &n.After.Step, &n.LastAttempt); err != nil {
			continue
		}
		if len(notes) < api.MaxUnusable/2 {
			notes = append(notes, n)
		} else { // To join them only widens the doubt.
			all := notes[0]
			all.After, all.LastAttempt = &pb.Point{Attempt: min(all.After.Attempt, n.After.Attempt)}, max(all.LastAttempt, n.LastAttempt)
		}
	}
	return notes
}

// dissentsIn returns the names of the notes that are still in the folders of internal/proof. 'replayaudit verify'
// may be killed before it has passed one on.
func dissentsIn(folder string) (names []string) {
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		if !strings.Contains(entry.Name(), "-verified") {
			continue
		}
		if name, err := os.ReadFile(filepath.Join(folder, entry.Name(), "dissent")); err == nil {
			names = append(names, string(name))
		}
	}
	return names
}
