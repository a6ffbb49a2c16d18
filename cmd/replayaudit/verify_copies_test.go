package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestVerifyDoesNotTakeARottenCopyForAProof(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "--no-file-checks")
	original := c.certify("run", 20, pb.Grade_screened)
	saved := fixture.Checkpoint(t, filepath.Join(filepath.Dir(original.Path), "attempt-1-step-20-verified"), 20)
	c.write(fixture.Reports("run", 20, pb.Grade_clean, saved)...)
	c.drain()
	for _, agent := range c.agents {
		kill(agent)
	}
	expect(t, "verify run"+c.service+" -- false", 0, "clean already")
	file := filepath.Join(saved.Path, saved.Files[0].Name)
	fixture.Must(t, os.WriteFile(file, make([]byte, saved.Files[0].SizeBytes), 0o666))
	for _, flag := range []string{"", " --checkpoint=" + original.Path} {
		expect(t, "verify run"+flag+c.service+" -- false", exitFinding, original.Path+" was not proved")
	}
}
