package client

import (
	"fmt"
	"os"
	"slices"
	"time"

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
// Their cases may still be waiting in the hosts' spools. So may those of the runs that it began from, whose
// folders the nodes may not see. With acceptDoubtful, a checkpoint in doubt will do.
func HeedingFolder(folder string, acceptDoubtful bool, ask func(*api.NewestCleanRequest) (*api.NewestCleanResponse, error),
) func(*api.NewestCleanRequest) (*api.NewestCleanResponse, error) {
	folders := originFolders{}
	return func(request *api.NewestCleanRequest) (*api.NewestCleanResponse, error) {
		request.AcceptDoubtful, request.AcceptWithdrawn = acceptDoubtful, acceptDoubtful
		request.Noted = append(notesIn(folder, request.Run, "doubtful"), notesIn(folder, request.Run, "withdrawn")...)
		request.NotedAttempt, request.NotedTraining = notes.NewestLaunch(folder)
		answer, err := ask(request)
		if found := folders.notesAgainst(answer.GetOrigins()); len(found) > len(request.OriginNotes) {
			request.OriginNotes = found
			answer, err = ask(request)
		}
		if answer != nil {
			answer.Origins = nil
		}
		return answer, err
	}
}

const (
	// originsTimeout bounds the reading of another run's folder, since its storage may hang.
	originsTimeout = 3 * time.Second
	maxOriginNotes = 64
)

// originFolders has each folder that was looked at, by its path.
type originFolders map[string]originFolder

type originFolder struct {
	key   string
	notes *notes.Folder // nil if it cannot be read
}

// notesAgainst returns the doubts in each folder that puts its origin in doubt. The service has the last word, as
// it knows of proofs whose copies are gone.
func (all originFolders) notesAgainst(origins []*pb.Origin) (found []*api.OriginNotes) {
	for _, o := range origins {
		f := all.read(o.Folder)
		if f.notes == nil || o.Lineage == nil || slices.ContainsFunc(found, func(n *api.OriginNotes) bool { return n.Folder == o.Folder }) {
			continue
		}
		if _, doubted, _ := f.notes.Against(o.Lineage); doubted && len(f.notes.Doubts) > 0 {
			found = append(found, &api.OriginNotes{Folder: o.Folder, Key: f.key, Noted: atMost(maxOriginNotes, f.notes.Doubts, false)})
		}
	}
	return found
}

func (all originFolders) read(path string) originFolder {
	if _, asked := all[path]; !asked {
		seen := make(chan originFolder, 1)
		go func() {
			key := notes.Key(path)
			seen <- originFolder{key, notes.Read(path, key)}
		}()
		select {
		case all[path] = <-seen:
		case <-time.After(originsTimeout):
			all[path] = originFolder{}
		}
	}
	return all[path]
}

func notesIn(folder, run, kind string) []*api.NotedDoubt {
	if folder == "" {
		return nil
	}
	doubts, _ := notes.Doubts(folder, kind)
	vetted := notes.Vetted(folder, run)
	doubts = slices.DeleteFunc(doubts, func(d notes.Doubt) bool { return d.LastAttempt <= vetted && !d.Dissent })
	return atMost(api.MaxUnusable/2, doubts, kind == "withdrawn")
}

func atMost(limit int, doubts []notes.Doubt, withdrawn bool) (noted []*api.NotedDoubt) {
	for _, d := range doubts {
		n := &api.NotedDoubt{After: d.After, LastAttempt: d.LastAttempt, Withdrawn: withdrawn}
		if len(noted) < limit {
			noted = append(noted, n)
		} else { // To join them only widens the doubt.
			all := noted[0]
			all.After, all.LastAttempt = &pb.Point{Attempt: min(all.After.Attempt, n.After.Attempt)}, max(all.LastAttempt, n.LastAttempt)
		}
	}
	return noted
}
