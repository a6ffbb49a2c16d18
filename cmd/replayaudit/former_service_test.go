package main

import (
	"testing"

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
