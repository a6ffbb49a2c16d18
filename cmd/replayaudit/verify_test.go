package main

import (
	"bufio"
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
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

func TestAVerifierRefusesASpoolThatHoldsTheRun(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	paths := c.screenBetweenSamples()
	verify := command("verify", "run", c.service[1:], "--wait=0s", "--", "rm", "-r", paths[40])
	verify.Env = append(verify.Environ(), "REPLAYAUDIT_SPOOL="+c.dir)
	said, _ := verify.CombinedOutput()
	if _, err := os.Stat(paths[40]); err != nil || !strings.Contains(string(said), "a folder of its own") {
		t.Errorf("%v after: %s", err, said)
	}
}

// save reports a checkpoint of the run, after change has had its way with each report.
func (c *cluster) save(step uint32, grade pb.Grade, change func(*pb.Report)) string {
	saved := fixture.Checkpoint(c.t, filepath.Join(c.dir, "checkpoints", "run"), step)
	reports := fixture.Reports("run", step, grade, saved)
	for _, e := range reports {
		change(e.GetReport())
	}
	c.write(reports...)
	c.drain()
	return saved.Path
}

func TestASupervisorFailsWithoutACleanLastCheckpoint(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.save(4, pb.Grade_clean, func(*pb.Report) {})
	c.save(8, pb.Grade_screened, func(r *pb.Report) { r.Checkpoint.Files[0].Matches = false })
	expect(t, "checkpoints run"+c.service, 0, "tainted")
	expect(t, "supervise run --hosts=h0,h1 --need=1 --verify --settle=0s"+c.service+" -- true", 1, "went on to step 8")
}

func TestAFollowerFirstProvesTheCheckpointOfARestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	resumed := c.save(4, pb.Grade_screened, func(*pb.Report) {})
	c.save(8, pb.Grade_screened, func(r *pb.Report) {
		r.Lineage.Attempt, r.Lineage.Ancestors = 2, []*pb.Point{{Attempt: 1, Step: 4}}
	})
	expect(t, "resume run --accept screened"+c.service, 0, "step 8")
	follower := command("verify", "run", c.service[1:], "--follow", "--", "sh", "-c", `echo "asked for $REPLAYAUDIT_VERIFY"; exit 1`)
	output, err := follower.StderrPipe()
	fixture.Must(t, cmp.Or(err, follower.Start()))
	defer kill(follower)
	var asked []string
	for lines := bufio.NewScanner(output); len(asked) < 2 && lines.Scan(); {
		if path, ok := strings.CutPrefix(lines.Text(), "asked for "); ok {
			asked = append(asked, path)
		}
	}
	if !slices.Contains(asked, resumed) {
		t.Errorf("it asked only for %v", asked)
	}
}

func TestAVerifierWritesInASpoolThatOnlyItsScriptNames(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	folder := filepath.Dir(c.screenBetweenSamples()[50])
	arrives := func(spool, noted string) bool {
		record := filepath.Join(spool, "outbox", "record")
		fixture.Must(t, cmp.Or(os.MkdirAll(filepath.Dir(record), 0o700), os.WriteFile(filepath.Join(folder, "scripts-spool"), []byte(noted), 0o666)))
		_ = command("verify", "run", c.service[1:], "--wait=0s", "--", "touch", record).Run() // It proves nothing.
		return os.Remove(record) == nil
	}
	spool := filepath.Join(c.dir, "spool-of-h1")
	if !arrives(spool, filepath.Join(c.dir, "spool-of-*")) {
		t.Error("what it writes in the noted spool is lost")
	}
	if arrives(spool, "") || arrives(folder, folder) {
		t.Error("it can write in a spool that is not noted, or that holds the run")
	}
}
