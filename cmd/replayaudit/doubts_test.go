package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// screenBetweenSamples certifies steps 10 to 50 as screened. The last sample that passed was in step 25.
func (c *cluster) screenBetweenSamples(named ...*pb.Chip) (paths map[uint32]string) {
	paths = map[uint32]string{}
	for step := uint32(10); step <= 50; step += 10 {
		saved := fixture.Checkpoint(c.t, filepath.Join(c.dir, "checkpoints", "run"), step)
		reports := fixture.Reports("run", step, pb.Grade_screened, saved)
		for _, e := range reports {
			e.GetReport().Named = named
			e.GetReport().Lineage.Screening = &pb.Screening{Unseen: []string{"errors in attention", "errors in norms"}}
			e.GetReport().Lineage.LastPassedSample = &pb.Point{Attempt: 1, Step: 1 + 24*min(step/30, 1)}
		}
		c.write(reports...)
		c.drain()
		paths[step] = saved.Path
	}
	return paths
}

// failSample has a sample in step 55 make a suspect of h2.
func (c *cluster) failSample() {
	records := untraced("run", 55, 2)
	records[0].GetCaseFile().Doubts = []*pb.Doubt{{
		Chip: fixture.Chip("run", 2), At: &pb.Point{Attempt: 1, Step: 55}, FirstAttempt: 1, LastPassedSample: &pb.Point{Attempt: 1, Step: 25},
	}}
	c.write(records...)
	c.drain()
}

func TestWhatTheChecksDoNotSeeIsShownWithTheCertificate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.screenBetweenSamples()
	for _, command := range []string{"status run", "status run --json", "checkpoints run", "checkpoints run --json", "resume run"} {
		expect(t, command+c.service, 0, "errors in attention", "errors in norms")
	}
}

func TestTheCheckpointBeforeTheLastPassedSampleIsPinnedInAdvance(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	paths := c.screenBetweenSamples()
	fixture.Eventually(t, "steps 20 and 50 are pinned, and no others", func() bool {
		feedback, _ := os.ReadFile(filepath.Join(c.spool("h0"), "runs", c.job("run").Run+".json"))
		pinned := func(step uint32) bool { return strings.Contains(string(feedback), paths[step]) }
		return pinned(20) && pinned(50) && !pinned(10) && !pinned(30) && !pinned(40)
	})
	c.failSample()
	expect(t, "resume run"+c.service, 0, "Resume from step 20", "3 withdrawn", "replayaudit verify")

	kill(c.nodes[0])
	c.start(0)
	c.leader(0)
	expect(t, "resume run"+c.service, 0, "Resume from step 20")
}

// The job may not know: it can have resumed just before the doubt reached the service.
func TestASupervisorRestartsAJobWhoseCheckpointsAreWithdrawn(t *testing.T) {
	t.Parallel()
	c, starts := startCluster(t, 1), filepath.Join(t.TempDir(), "starts")
	job := `echo "from $REPLAYAUDIT_RESUME." >> ` + starts + `; [ -n "$REPLAYAUDIT_RESUME" ] || exec sleep 120`
	background(t, "supervise", "run", c.service[1:], "--hosts=h0,h1,h2,h3", "--need=4", "--grace=0s", "--settle=0s", "--", "sh", "-c", job)
	awaitStart := func(from string) {
		fixture.Eventually(t, "the job starts from "+from, func() bool {
			lines, _ := os.ReadFile(starts)
			return strings.Contains(string(lines), "from "+from+".")
		})
	}
	awaitStart("")
	paths := c.screenBetweenSamples()
	c.failSample()
	awaitStart(paths[20])
}

func TestTheDashboardShowsDoubtsAndNamedChipsInUse(t *testing.T) {
	t.Parallel()
	p, c := openBrowser(t), startCluster(t, 1)
	p.do(chromedp.Navigate("http://" + c.addresses[0] + "#run=run"))
	inquest := fixture.Inquest("earlier", 5, 3)
	c.write(inquest...)
	c.screenBetweenSamples(inquest[0].Sender)
	p.shows("verdict", "Training on named chips", "h3w0")
	p.shows("resume", "Step 50 is only screened, and doubtful", "5 unproved checkpoints", "replayaudit verify")
	p.shows("resume", "Its checks do not see: errors in attention; errors in norms.")
	c.failSample()
	p.shows("verdict", "3 checkpoints withdrawn")
	p.shows("resume", "Step 20 is only screened")
	p.screenshot("doubts")
}
