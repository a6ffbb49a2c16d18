package main

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestABundleHoldsNoneOfTheRunsPaths(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	doubtful := c.certify("run", 10, pb.Grade_screened)
	c.write(fixture.Inquest("run", 25, 2)...)
	c.awaitVerdict(0, "run")
	_, id, _ := strings.Cut(expect(t, "verdicts run"+c.service, exitFinding, "DOUBTFUL"), ", verdict ")
	bundle := filepath.Join(t.TempDir(), "chip.zip")
	expect(t, "export "+strings.Fields(id)[0]+" --out "+bundle+c.service, 0)
	archive, err := zip.OpenReader(bundle)
	fixture.Must(t, err)
	defer archive.Close()
	verdict, err := fs.ReadFile(archive, "verdict.json")
	fixture.Must(t, err)
	if strings.Contains(string(verdict), filepath.Dir(doubtful.Path)) {
		t.Errorf("the vendor is told where the checkpoints are: %s", verdict)
	}
}

func TestWhatAnOperatorSees(t *testing.T) {
	c := startCluster(t, 1)
	expect(t, "status"+c.service, 0, "No run")
	expect(t, "resume run"+c.service, exitUnknownRun, `"run"`, "replayaudit status")
	expect(t, "resume"+c.service, exitUsage, "the name of one run")
	expect(t, "resume run --accept tainted"+c.service, exitUsage, "--accept")
	expect(t, "status --service nowhere", exitUsage, "HOST:PORT")
	expect(t, "status --timeout 100ms --service "+freeAddresses(t, 1)[0], exitUnreachable, "replayaudit serve")

	older, newer := c.certify("run", 10, pb.Grade_clean), c.certify("run", 20, pb.Grade_clean)
	expect(t, "status"+c.service, 0, "run: step 20", "4 chips on 4 hosts")
	expect(t, "verdicts run"+c.service, 0, "Nobody")
	c.write(fixture.Inquest("run", 25, 2)...)
	c.awaitVerdict(0, "run")
	c.write(fixture.Reports("run", 30, pb.Grade_tainted, fixture.Checkpoint(t, c.dir, 30))...)
	expect(t, "verdicts run"+c.service, exitFinding, "h2w0 on host h2", "step 25", "h0w0", "h1w0")
	expect(t, "verdicts run --json"+c.service, exitFinding, `"step": 25`)
	_, id, _ := strings.Cut(expect(t, "verdicts run"+c.service, exitFinding), ", verdict ")
	bundle := filepath.Join(t.TempDir(), "chip.zip")
	expect(t, "export "+strings.TrimSpace(id)+" --out "+bundle+c.service, 0, "Wrote "+bundle, "no reproducer")
	expect(t, "status run"+c.service, exitFinding, "1 chip named")
	if path := expect(t, "resume run"+c.service, 0); path != newer.Path+"\n" {
		t.Errorf("resume printed %q", path)
	}

	fixture.Must(t, os.RemoveAll(newer.Path))
	if path := expect(t, "resume run"+c.service, 0, "step 20 of attempt 1 cannot be used"); path != older.Path+"\n" {
		t.Errorf("resume printed %q", path)
	}
	expect(t, "status run"+c.service, exitFinding, "step 20 of attempt 1 cannot be used")
	fixture.Rot(t, older)
	if path := expect(t, "resume run"+c.service, exitFinding, "step 10 of attempt 1 cannot be used"); path != "" {
		t.Errorf("resume printed %q", path)
	}
	fixture.Eventually(t, "the last checkpoint is graded", func() bool {
		return strings.Contains(expect(t, "checkpoints run"+c.service, exitFinding, "missing", "changed"), "tainted")
	})

	c.write(launchedOn(fixture.Reports("lax", 10, pb.Grade_sampled, fixture.Checkpoint(t, c.dir, 10)), fixture.Chip("lax", 0))...)
	fixture.Eventually(t, "it is certified", func() bool { return command("checkpoints", "lax", c.service[1:]).Run() == nil })
	expect(t, "resume lax --accept clean"+c.service, exitFinding, "only sampled")
	expect(t, "resume lax"+c.service, exitFinding, "sampled, with", "--accept sampled")
	expect(t, "resume lax --accept best"+c.service, 0, "sampled, with")
	said, err := command("resume", "lax", "--accept", "sampled", c.service[1:]).CombinedOutput()
	if err != nil || !strings.Contains(string(said), "95%") || strings.Contains(string(said), "clean") {
		t.Errorf("%s, %v", said, err)
	}
}

func TestTheNextLeaderFinishesACertificate(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		t.Run(signal.String(), func(t *testing.T) {
			c := startCluster(t, 3)
			c.certify("run", 10, pb.Grade_clean)
			newer := fixture.Checkpoint(t, c.dir, 20)
			reports := fixture.Reports("run", 20, pb.Grade_clean, newer)
			c.write(reports[:2]...)
			fixture.Eventually(t, "the leader holds a report in its memory", func() bool {
				return strings.Contains(expect(t, "status"+c.service, 0), "run: step 20")
			})
			old := c.leader(0)
			c.signal(old, signal)
			c.write(reports[2])
			c.drain()
			expect(t, "resume run"+c.service, 0, newer.Path)

			// Whenever the old leader answers without saying "stale", it must be right.
			if signal == syscall.SIGSTOP {
				c.signal(old, syscall.SIGCONT)
			} else {
				kill(c.nodes[old])
				c.start(old)
			}
			expect(t, "resume run --timeout 1m --service "+c.addresses[old], 0, newer.Path)
		})
	}
}

func TestWithoutAMajorityAnswersAreStaleAndEvidenceWaits(t *testing.T) {
	c := startCluster(t, 3)
	first := c.certify("run", 10, pb.Grade_clean)
	alone := c.leader(0)
	others := []int{(alone + 1) % 3, (alone + 2) % 3}
	for _, node := range others {
		kill(c.nodes[node])
	}
	second := fixture.Checkpoint(t, c.dir, 20)
	c.write(fixture.Reports("run", 20, pb.Grade_clean, second)...)
	expect(t, "resume run --timeout 3s"+c.service, exitStale, first.Path)
	expect(t, "resume another --timeout 2s"+c.service, exitUnreachable, "may be out of date")
	expect(t, "status --timeout 2s"+c.service, exitStale, "NOT HEALTHY")
	for _, host := range []string{"h0", "h1", "h2"} {
		if fixture.Count(c.spool(host), "outbox") != 1 {
			t.Errorf("%s let go of a record that no majority has", host)
		}
	}
	for _, node := range others {
		c.start(node)
	}
	c.drain()
	for _, address := range c.addresses {
		expect(t, "resume run --timeout 1m --service "+address, 0, second.Path)
	}
}

// BenchmarkSpoolToVerdict times an inquest from its first spool file until a follower shows the
// verdict, on three nodes, with the leader left alone, killed or paused at that moment.
func BenchmarkSpoolToVerdict(b *testing.B) {
	for name, signal := range map[string]syscall.Signal{"healthy": 0, "killed": syscall.SIGKILL, "paused": syscall.SIGSTOP} {
		b.Run(name, func(b *testing.B) {
			c := startCluster(b, 3)
			var took []time.Duration
			for b.Loop() {
				run, leader, start := fmt.Sprint("run", len(took)), c.leader(0), time.Now()
				c.signal(leader, signal)
				c.write(fixture.Inquest(run, 1, 2)...)
				c.awaitVerdict((leader+1)%3, run)
				took = append(took, time.Since(start))
				if signal == syscall.SIGKILL {
					kill(c.nodes[leader])
					c.start(leader)
				}
				c.signal(leader, syscall.SIGCONT)
				c.leader(leader)
			}
			slices.Sort(took)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(took[len(took)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(took[len(took)-1].Seconds()*1000, "worst-ms")
		})
	}
}
