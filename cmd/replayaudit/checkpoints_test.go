package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestASaveThatIsNotYetReportedIsListedAsPending(t *testing.T) {
	folder := t.TempDir()
	for _, name := range []string{"attempt-1-step-2", "attempt-1-step-4", "trails/attempt-1-step-6"} {
		if err := os.MkdirAll(filepath.Join(folder, name), 0o777); err != nil {
			t.Fatal(err)
		}
	}
	listed := []*api.CheckpointStatus{{Attempt: 1, Step: 4, Grade: pb.Grade_pending}, {Attempt: 1, Step: 2, Grade: pb.Grade_screened}}
	if got := unreported(folder, listed); len(got) != 1 || got[0].Step != 6 || got[0].Grade != pb.Grade_pending || got[0].Available {
		t.Fatalf("got %v, want only step 6, pending", got)
	}
}
