package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// differAt reports a verifier that has got another result in a step.
func (c *cluster) differAt(step uint32) {
	report := fixture.Reports("run", 50, pb.Grade_screened, nil)[0]
	report.GetReport().Dissent = &pb.Point{Attempt: 1, Step: step}
	c.write(report)
	c.drain()
}

// advises checks that status and resume advise a proof of just that path, or none if it is "", and say some more.
func (c *cluster) advises(path string, more ...string) {
	c.t.Helper()
	for _, query := range []string{"status", "status run", "resume run"} {
		printed, _ := command(strings.Fields(query + c.service)...).CombinedOutput()
		said, commands := string(printed), min(len(path), 1)
		if strings.Count(said, "replayaudit verify") != commands || strings.Count(said, "--checkpoint "+path+" ") != commands {
			c.t.Fatalf("%s should advise a proof of %q:\n%s", query, path, said)
		}
		for _, text := range more {
			if !strings.Contains(said, text) {
				c.t.Fatalf("%s does not say %q:\n%s", query, text, said)
			}
		}
	}
}

func (c *cluster) screenAndNameAChip() map[uint32]string {
	paths := c.screenBetweenSamples()
	c.write(fixture.Inquest("run", 51, 2)...)
	c.drain()
	return paths
}

func TestTheAdviceAfterEachFailedProofIsAnEarlierOneUntilNoneIsLeft(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	paths := c.screenAndNameAChip()
	c.advises(paths[50])
	c.differAt(35)
	c.advises(paths[30], "Another host did not reproduce the newest")
	c.differAt(20)
	c.advises(paths[10])
	c.differAt(1)
	c.advises("", "the run has no clean checkpoint")
}

func TestNoProofIsAdvisedOnceTheCheckpointBeforeAFailedOneIsClean(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	paths := c.screenAndNameAChip()
	c.differAt(35)
	c.write(fixture.Reports("run", 30, pb.Grade_clean, fixture.Checkpoint(t, filepath.Dir(paths[30])+"/attempt-1-step-30-verified", 30))...)
	c.drain()
	c.advises("", "No earlier one in doubt is left to prove.\n", "from step 30")
}

func TestAFailedProofIsNotAdvisedAgainThoughASampleWithdrewItFirst(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	paths := c.screenBetweenSamples()
	c.failSample()
	c.differAt(45)
	c.advises(paths[40])
}

func TestNoProofIsAdvisedOfAFrameworksCheckpointThatIsGone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	paths := c.screenAndNameAChip()
	fixture.Must(t, os.RemoveAll(paths[30]))
	c.differAt(35)
	fixture.Eventually(t, "the service misses its files", func() bool {
		said, _ := command("status", "run", c.service[1:]).CombinedOutput()
		return !strings.Contains(string(said), paths[30])
	})
	c.advises(paths[20])
}

func TestARefusedProofsReasonTakesThePlaceOfItsAdvice(t *testing.T) {
	t.Parallel()
	for _, screen := range []func(*cluster) map[uint32]string{(*cluster).screenBetweenSamples, (*cluster).screenAndNameAChip} {
		c := startCluster(t, 1)
		paths := screen(c)
		try := func(script string) {
			folder := filepath.Dir(paths[50]) + "/attempt-1-step-50-verified"
			_ = command("verify", "run", c.service[1:], "--wait=0s", "--checkpoint="+paths[50], "--", "sh", "-c", script, folder).Run()
		}
		try("exit 1") // The job never began.
		c.advises(paths[50])
		try(`printf 'seed the script' > "$0/refusal"; exit 1`)
		c.advises("", `step 50 was refused`, "seed the script")
		try(`touch "$0/proved"`)
		c.advises(paths[50])
	}
}
