package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestAProofOfARunsFormerServiceAnswersANoteUpToItsStep(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	path := c.certifyAt(2, 6, pb.Grade_screened, &pb.Point{Attempt: 1, Step: 4})
	for _, name := range []string{"service/spools", "launches/shared-service", "doubtful/1-0-1"} {
		c.leave(name)
	}
	prove := func(copy string) { c.leave(copy + "/proved"); c.leave(copy + "/manifest.json") }
	prove("attempt-1-step-2-verified")
	expect(t, "resume run --accept screened"+c.service, exitFinding, "DOUBTFUL")
	prove("attempt-1-step-4-verified")
	expect(t, "resume run --accept screened"+c.service, 0, path)
}

func TestAFormerServiceDoesNotSayThatAllIsWell(t *testing.T) {
	folder := finishedJob(t)
	expect(t, "verdicts "+folder, 0)
	fixture.Must(t, errors.Join(os.MkdirAll(filepath.Join(folder, "attempts", "2.shared"), 0o700), os.Mkdir(filepath.Join(folder, "launches"), 0o700),
		os.WriteFile(filepath.Join(folder, "launches", "newest"), []byte("2 1"), 0o600)))
	for _, each := range []string{"status ", "verdicts ", "checkpoints "} {
		expect(t, each+folder, exitStale, "gone on under a shared service")
	}
	expect(t, "verify "+folder+" -- true", exitStale, "gone on under a shared service")
	expect(t, "end "+folder, exitStale, "gone on under a shared service")
	expect(t, "verdicts job --service "+folder, 0)
	if !t.Failed() { // It would serve for ever.
		expect(t, "dashboard "+folder, exitStale, "gone on under a shared service")
	}
}
