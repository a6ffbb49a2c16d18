package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestVerifyFailsIfTheRunEndsOnASaveWithoutAGrade(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	proved := c.save(4, pb.Grade_clean, func(*pb.Report) {})
	c.write(fixture.Reports("run", 6, pb.Grade_screened, nil)...)
	c.drain()
	expect(t, "verify run"+c.service+" -- true", 0, "Steps 5 to 6 have no checkpoint")
	fixture.Must(t, os.Mkdir(strings.TrimSuffix(proved, "4")+"6", 0o777))
	expect(t, "verify run"+c.service+" -- true", exitFinding, "end with a whole checkpoint")
}

func TestAFollowerStartsNoVerifierForTheStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.save(0, pb.Grade_screened, func(*pb.Report) {})
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	fixture.Must(t, err)
	defer log.Close()
	follower := command("verify", "run", "--follow", c.service[1:], "--", "false")
	follower.Stderr = log
	fixture.Must(t, follower.Start())
	defer kill(follower)
	time.Sleep(time.Second) // Without it the test would only miss the bug.
	c.save(4, pb.Grade_screened, func(*pb.Report) {})
	var said []byte
	fixture.Eventually(t, "it fails to prove step 4", func() bool { said, _ = os.ReadFile(log.Name()); return strings.Contains(string(said), "step-4") })
	if strings.Contains(string(said), "step-0") {
		t.Errorf("it said: %s", said)
	}
}
