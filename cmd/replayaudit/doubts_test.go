package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// screenBetweenSamples certifies steps 10 to 50 as screened. The last sample that passed was in step 25.
func (c *cluster) screenBetweenSamples() (paths map[uint32]string) {
	paths = map[uint32]string{}
	for step := uint32(10); step <= 50; step += 10 {
		saved := fixture.Checkpoint(c.t, filepath.Join(c.dir, "checkpoints", "run"), step)
		reports := fixture.Reports("run", step, pb.Grade_screened, saved)
		for _, e := range reports {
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
		InGradient: true,
	}}
	c.write(records...)
	c.drain()
}

func TestWhatTheChecksDoNotSeeIsShownWithTheCertificate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.screenBetweenSamples()
	for _, command := range []string{"status run --details", "status run --json", "checkpoints run", "checkpoints run --json", "resume run --accept screened"} {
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
	expect(t, "resume run --accept-doubtful"+c.service, 0, "Resume from step 20", "3 withdrawn", "replayaudit verify")

	kill(c.nodes[0])
	c.start(0)
	c.leader(0)
	expect(t, "resume run --accept-doubtful"+c.service, 0, "Resume from step 20")
}

func TestNoUnprovedStepOfAFaultyChipIsRecommendedWithoutAnOrder(t *testing.T) {
	t.Parallel()
	for name, accuse := range map[string]func(c *cluster){
		"named":        func(c *cluster) { c.write(fixture.Inquest("run", 55, 2)...) },
		"lone suspect": func(c *cluster) { c.write(untraced("run", 55, 2)...) },
		"known only to the job": func(c *cluster) {
			fixture.Must(c.t, os.MkdirAll(filepath.Join(c.job("run").Membership.Folder, "doubtful", "1-0-1"), 0o777))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			c.certify("run", 0, pb.Grade_screened)
			paths := c.screenBetweenSamples()
			accuse(c)
			c.drain()
			supervise := "supervise run --hosts h0 --need 1 --grace 0s --settle 0s --redo-at-most 49" + c.service
			for _, line := range []string{"resume run" + c.service, "resume run --accept screened" + c.service, supervise + " -- echo started"} {
				if printed := expect(t, line, exitFinding, "replayaudit verify", "--accept-doubtful"); printed != "" {
					t.Errorf("%s printed %s", line, printed)
				}
			}
			expect(t, "resume run --accept-doubtful"+c.service, 0, paths[50]+"\n", "It is doubtful")
			said, _ := command(strings.Fields(supervise + " --accept-doubtful -- printenv REPLAYAUDIT_RESUME REPLAYAUDIT_ACCEPT_DOUBTFUL")...).Output()
			if !strings.HasPrefix(string(said), paths[50]+"\n1\n") {
				t.Errorf("the job was given %s", said)
			}

			c.write(fixture.Reports("run", 30, pb.Grade_clean, fixture.Checkpoint(t, t.TempDir(), 30))...)
			c.drain()
			expect(t, "resume run --accept screened"+c.service, 0, "Resume from step 30")
		})
	}
}

func TestAWithdrawnCheckpointIsTheLastThatIsAcceptedAndATaintedOneNever(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 0, pb.Grade_screened)
	paths := c.screenBetweenSamples()
	c.failSample()
	fixture.Eventually(t, "all that could be given is pinned", func() bool {
		feedback, _ := os.ReadFile(filepath.Join(c.spool("h0"), "runs", c.job("run").Run+".json"))
		return strings.Contains(string(feedback), paths[20]) && strings.Contains(string(feedback), paths[50])
	})
	fixture.Must(t, os.RemoveAll(paths[10]))
	fixture.Must(t, os.RemoveAll(paths[20]))
	expect(t, "resume --accept screened run"+c.service, exitFinding, "after step 0")
	expect(t, "resume run --accept-doubtful"+c.service, 0, paths[50]+"\n", "It is WITHDRAWN")
	c.write(untraced("run", 35, 1)...)
	c.drain()
	expect(t, "resume run --accept-doubtful"+c.service, 0, paths[30]+"\n")
}

// A framework's checkpoint can be proved only while its files are there.
func TestTheCheckpointThatIsToBeProvedStaysPinnedAsTheJobGoesOn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	paths := c.screenBetweenSamples()
	c.write(fixture.Inquest("run", 55, 2)...)
	saved := fixture.Checkpoint(t, filepath.Join(c.dir, "checkpoints", "run"), 60)
	reports := fixture.Reports("run", 60, pb.Grade_screened, saved)
	for _, e := range reports {
		l := e.GetReport().Lineage
		l.Attempt, l.Ancestors, l.LastPassedSample = 2, []*pb.Point{{Attempt: 1, Step: 50}}, &pb.Point{Attempt: 2, Step: 60}
	}
	c.write(reports...)
	c.drain()
	expect(t, "resume --accept screened run"+c.service, exitFinding, "--checkpoint "+paths[50])
	fixture.Eventually(t, "steps 50 and 60 are pinned", func() bool {
		feedback, _ := os.ReadFile(filepath.Join(c.spool("h0"), "runs", c.job("run").Run+".json"))
		return strings.Contains(string(feedback), paths[50]) && strings.Contains(string(feedback), saved.Path)
	})
}

// The job may not know: it can have resumed just before the doubt reached the service.
func TestASupervisorRestartsAJobWhoseCheckpointsAreWithdrawn(t *testing.T) {
	t.Parallel()
	c, starts := startCluster(t, 1), filepath.Join(t.TempDir(), "starts")
	job := `echo "from $REPLAYAUDIT_RESUME." >> ` + starts + `; [ -n "$REPLAYAUDIT_RESUME" ] || exec sleep 120`
	background(t, "supervise", "run", c.service[1:], "--hosts=h0,h1,h2,h3", "--need=4", "--accept-doubtful", "--grace=0s", "--settle=0s", "--", "sh", "-c", job)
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

func TestASupervisorCallsNoDoubtfulResultASuccess(t *testing.T) {
	t.Parallel()
	for option, code := range map[string]int{"--accept-doubtful=false": exitFinding, "--accept-doubtful": 0} {
		c, gate := startCluster(t, 1), filepath.Join(t.TempDir(), "gate")
		supervisor := command("supervise", "run", c.service[1:], "--hosts=h0,h1,h2", "--need=3", "--settle=0s", option, "--",
			"sh", "-c", `touch "$0"; while [ -e "$0" ]; do sleep 0.1; done`, gate)
		var said strings.Builder
		supervisor.Stderr = &said
		fixture.Must(t, supervisor.Start())
		fixture.Eventually(t, "the job starts", func() bool { _, err := os.Stat(gate); return err == nil })
		c.certifyOn("run", 1, time.Now(), fixture.Chip("other", 2))
		c.write(fixture.Inquest("other", 25, 2)...)
		c.awaitVerdict(0, "other")
		fixture.Must(t, os.Remove(gate))
		if err := supervisor.Wait(); supervisor.ProcessState.ExitCode() != code || !strings.Contains(said.String(), "h2w0 worked on it") {
			t.Errorf("with %s it ended with %v, and said:\n%s", option, err, &said)
		}
	}
}

func TestASupervisorCallsNoResultASuccessAfterTheLedgerWasReplaced(t *testing.T) {
	t.Parallel()
	for option, code := range map[string]int{"--accept-doubtful=false": exitFinding, "--accept-doubtful": 0} {
		c, gate := startCluster(t, 1), filepath.Join(t.TempDir(), "gate")
		supervisor := command("supervise", "run", c.service[1:], "--hosts=h0,h1,h2", "--need=3", "--settle=0s", option, "--",
			"sh", "-c", `touch "$0"; while [ -e "$0" ]; do sleep 0.1; done`, gate)
		var said strings.Builder
		supervisor.Stderr = &said
		fixture.Must(t, supervisor.Start())
		fixture.Eventually(t, "the job starts", func() bool { _, err := os.Stat(gate); return err == nil })
		c.certify("run", 10, pb.Grade_clean)
		c.note("run", "attempts/1.ledger-ANOTHER0", nil)
		fixture.Must(t, os.Remove(gate))
		if err := supervisor.Wait(); supervisor.ProcessState.ExitCode() != code || !strings.Contains(said.String(), "ledger") {
			t.Errorf("with %s it ended with %v, and said:\n%s", option, err, &said)
		}
	}
}

func TestTheDashboardShowsDoubtsAndNamedChipsInUse(t *testing.T) {
	t.Parallel()
	p, c := openBrowser(t), startCluster(t, 1)
	p.do(chromedp.Navigate("http://" + c.addresses[0] + "#run=run"))
	c.screenBetweenSamples()
	p.shows("resume", "Step 50 is only screened", "Its checks do not see: errors in attention; errors in norms.")
	inquest := fixture.Inquest("earlier", 5, 3)
	c.write(inquest...)
	reports := fixture.Reports("run", 52, pb.Grade_screened, fixture.Checkpoint(t, filepath.Join(c.dir, "checkpoints", "run"), 52))
	for _, e := range reports {
		e.GetReport().Named = []*pb.Chip{inquest[0].Sender}
	}
	c.write(reports...)
	p.shows("verdict", "Training on named chips", "h3w0")
	p.shows("resume", "No checkpoint is recommended", "6 unproved checkpoints", "replayaudit verify", "--accept-doubtful")
	c.failSample()
	p.shows("verdict", "4 checkpoints withdrawn")
	p.shows("resume", "No checkpoint is recommended", "4 withdrawn")
	p.screenshot("doubts")
}

func TestTrainingOfManyAttemptsIsStillToldFromEarlierTraining(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 500, pb.Grade_clean)
	saved := fixture.Checkpoint(t, c.dir, 100)
	reports := fixture.Reports("run", 100, pb.Grade_screened, saved)
	lineage := reports[0].GetReport().Lineage
	lineage.Attempt, lineage.FirstAttempt = 70, 2
	for attempt := uint32(6); attempt < 70; attempt++ {
		lineage.Ancestors = append(lineage.Ancestors, &pb.Point{Attempt: attempt, Step: attempt})
	}
	c.write(reports...)
	c.drain()
	expect(t, "resume --accept screened run"+c.service, 0, saved.Path)
}

func TestEarlierTrainingIsNotRecommendedAfterAStartAtStep0(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	certify := func(attempt, step uint32, grade pb.Grade, ancestors ...*pb.Point) string {
		saved := fixture.Checkpoint(t, c.dir, step)
		reports := fixture.Reports("run", step, grade, saved)
		lineage := reports[0].GetReport().Lineage
		lineage.Attempt, lineage.Ancestors = attempt, ancestors
		c.write(reports...)
		c.drain()
		return saved.Path
	}
	earlier := certify(1, 50, pb.Grade_clean)
	again := certify(2, 10, pb.Grade_screened)
	expect(t, "resume --accept best run"+c.service, 0, again)
	expect(t, "resume run --accept clean"+c.service, exitFinding)

	inquest := fixture.Inquest("run", 15, 2)
	inquest[0].GetClaim().Work.Attempt = 2
	c.write(inquest...)
	c.awaitVerdict(0, "run")
	expect(t, "resume --accept best run"+c.service, exitFinding)
	expect(t, "resume run --accept-doubtful"+c.service, 0, again)

	// As the runbook has it: the job goes on from the earlier training, or the unwanted one is deleted.
	back := certify(3, 60, pb.Grade_screened, &pb.Point{Attempt: 1, Step: 50})
	expect(t, "resume --accept best run"+c.service, 0, earlier)
	fixture.Must(t, errors.Join(os.RemoveAll(back), os.RemoveAll(again)))
	expect(t, "resume --accept best run"+c.service, 0, earlier)
}

func TestACleanStep0IsNotGivenInPlaceOfWhatAnotherRunsNamingPutsInDoubt(t *testing.T) {
	t.Parallel()
	c, inquest := startCluster(t, 1), fixture.Inquest("other", 5, 3)
	c.certify("run", 0, pb.Grade_clean)
	c.screenBetweenSamples()
	c.certifyOn("run", 1, time.Now(), inquest[0].Sender)
	c.write(inquest...)
	c.drain()
	expect(t, "resume run"+c.service, exitFinding, "--accept-doubtful")
	expect(t, "resume run --accept best"+c.service, exitFinding, "--accept-doubtful")
	expect(t, "resume run --accept-doubtful"+c.service, 0, "Resume from step 50")
}
