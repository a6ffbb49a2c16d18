package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
)

func TestAVerifiersCommandCanWriteOnlyItsProof(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	paths := c.screenBetweenSamples()
	folder := filepath.Dir(paths[50])
	script := `cd "$0" && rm -r "$1" && echo x > best.pt && echo "$REPLAYAUDIT_RESUME" > attempt-1-step-50-verified/proved`
	said, _ := command("verify", "run", c.service[1:], "--wait=0s", "--", "sh", "-c", script, folder, paths[40]).CombinedOutput()
	if mark, _ := os.ReadFile(filepath.Join(folder, "attempt-1-step-50-verified", "proved")); string(mark) != "verify-only\n" {
		t.Fatalf("the proof's folder has %q after: %s", mark, said)
	}
	if _, err := os.Stat(filepath.Join(folder, "best.pt")); err == nil || !strings.Contains(string(said), "has no certificate") {
		t.Errorf("the command's file is real, or it counts as a proof: %s", said)
	}
	_, err := os.Stat(paths[40])
	fixture.Must(t, err)
}
