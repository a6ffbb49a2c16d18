package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// leave makes an empty folder in the run's, as a checkpoint or a note that the service has not heard of.
func (c *cluster) leave(name string) {
	fixture.Must(c.t, os.MkdirAll(filepath.Join(c.job("run").Membership.Folder, name), 0o777))
}

// superviseJob supervises a job that does only what train does, and checks how the supervisor ends.
func (c *cluster) superviseJob(train func(), code int, text string, env ...string) {
	started, ended := filepath.Join(c.dir, "started"), filepath.Join(c.dir, "ended")
	cmd := command("supervise", "run", "--hosts=h0", "--need=1", "--settle=0s", "--grace=0s", c.service[1:], "--",
		"sh", "-c", `touch "$0"; until [ -e "$1" ]; do sleep 0.1; done`, started, ended)
	var said strings.Builder
	cmd.Stderr, cmd.Env = &said, append(cmd.Env, env...)
	fixture.Must(c.t, cmd.Start())
	defer kill(cmd)
	defer os.WriteFile(ended, nil, 0o666)
	fixture.Eventually(c.t, "the job starts", func() bool { _, err := os.Stat(started); return err == nil })
	train()
	fixture.Must(c.t, os.WriteFile(ended, nil, 0o666))
	if _ = cmd.Wait(); cmd.ProcessState.ExitCode() != code || !strings.Contains(said.String(), text) {
		c.t.Errorf("want exit %d and %q, got %d and %s", code, text, cmd.ProcessState.ExitCode(), &said)
	}
}

func TestOneHostsReportOfTheLastCheckpointIsNoSuccess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.superviseJob(func() {
		c.certify("run", 10, pb.Grade_clean)
		c.leave("attempt-1-step-20")
		c.write(fixture.Reports("run", 20, pb.Grade_clean, fixture.Checkpoint(t, c.dir, 20))[0])
		fixture.Eventually(t, "the service has heard of step 20", func() bool {
			status, _ := client.Node(c.addresses[0]).Status(t.Context(), &api.StatusRequest{Run: "run"})
			return len(status.GetRuns()) > 0 && status.Runs[0].Step == 20
		})
	}, exitFinding, "too little evidence to grade step 20")
	expect(t, "verify run"+c.service+" -- true", exitFinding, "no certificate yet")
}

func TestAResultThatOnlyTheFolderPutsInDoubtIsNoSuccess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.superviseJob(func() {
		c.certify("run", 10, pb.Grade_screened)
		c.leave("doubtful/1-0-1")
	}, exitFinding, "in doubt")
}

func TestVerifyCallsNoCheckpointTheNewestOnAStaleAnswer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.certify("run", 10, pb.Grade_clean)
	alone := c.leader(0)
	expect(t, "verify run --service "+c.addresses[alone]+" -- true", 0, "clean already")
	kill(c.nodes[(alone+1)%3])
	kill(c.nodes[(alone+2)%3])
	expect(t, "verify run --timeout 5s"+c.service+" -- true", exitStale)
}

// That is how a run looks after the ledger was restored from an early backup.
func TestStepZeroIsNotGivenInPlaceOfCheckpointsThatTheServiceLacks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	start := c.certify("run", 0, pb.Grade_clean)
	for attempt := 1; attempt <= 2; attempt++ { // Each was killed at its first checkpoint.
		c.leave(fmt.Sprintf("attempt-%d-step-4", attempt))
		expect(t, "resume run"+c.service, 0, start.Path)
	}
	c.leave("attempt-2-step-80")
	expect(t, "resume run"+c.service, exitFinding, "up to step 80")
	expect(t, "supervise run --hosts h0 --need 1 --settle 0s"+c.service+" -- true", exitFinding, "up to step 80")
}

func TestStepZeroIsNotGivenInPlaceOfALoneCheckpointThatWasReported(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	start := c.certify("run", 0, pb.Grade_clean)
	c.leave("attempt-1-step-400")
	expect(t, "resume run"+c.service, 0, start.Path) // The job may have been killed in that save.
	fixture.Must(t, os.WriteFile(filepath.Join(c.job("run").Membership.Folder, "reported"), []byte("1 400"), 0o666))
	expect(t, "resume run"+c.service, exitFinding, "up to step 400")
}

func TestAFrameworksProofUnderAFormerServiceAnswersANoteForItsDescendantsOnly(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	path := c.certifyAt(3, 6, pb.Grade_screened, &pb.Point{Attempt: 1, Step: 2}, &pb.Point{Attempt: 2, Step: 4})
	for _, name := range []string{"service/spools", "launches/shared-service", "doubtful/1-0-2", "attempt-2-step-5-verified/proved"} {
		c.leave(name)
	}
	expect(t, "resume run --accept screened"+c.service, exitFinding, "DOUBTFUL") // That proof only passed step 4.
	c.leave("attempt-2-step-4-verified/proved")
	expect(t, "resume run --accept screened"+c.service, 0, path)
	c.leave("withdrawn/2-3-2-at-2-4") // Only the next proof answers a dissent.
	expect(t, "resume run --accept screened"+c.service, exitFinding, "DOUBTFUL")
}

func TestASupervisorOfRelease03IsNotToldThatADoubtfulRunIsNew(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	paths := c.screenBetweenSamples()
	c.failSample()
	answer, err := client.Node(c.addresses[0]).NewestClean(t.Context(), &api.NewestCleanRequest{Run: "run", Accept: pb.Grade_sampled})
	if fixture.Must(t, err); answer.Available || answer.Path != paths[50] {
		t.Errorf("the answer is %v", answer)
	}
}

func TestAJobOfAHaltedRunIsNoSuccess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	c.write(missedError("run", 50, 2)...)
	c.drain()
	c.superviseJob(func() { c.certifyAt(2, 20, pb.Grade_clean, &pb.Point{Attempt: 1, Step: 10}) }, exitFinding, "lift-halt",
		"REPLAYAUDIT_ACCEPT_DOUBTFUL=1")
}

func TestAJobWhoseLastSaveIsTaintedIsNoSuccess(t *testing.T) {
	t.Parallel()
	for spoilt, code := range map[uint32]int{10: 0, 20: exitFinding} {
		c := startCluster(t, 1)
		c.superviseJob(func() {
			for _, step := range []uint32{10, 20} {
				saved := fixture.Checkpoint(t, c.job("run").Membership.Folder, step)
				saved.Files[0].Matches = step != spoilt
				c.write(fixture.Reports("run", step, pb.Grade_clean, saved)...)
				c.drain()
			}
		}, code, "")
	}
}

// certifyAt certifies a checkpoint of any attempt, and returns its path.
func (c *cluster) certifyAt(attempt, step uint32, grade pb.Grade, ancestors ...*pb.Point) string {
	return c.certifyAfter(nil, attempt, step, grade, ancestors...)
}

// certifyAfter is certifyAt for a job that has heard of some lifts.
func (c *cluster) certifyAfter(lifts []*pb.HeardLift, attempt, step uint32, grade pb.Grade, ancestors ...*pb.Point) string {
	saved := fixture.Checkpoint(c.t, c.dir, step)
	reports := fixture.Reports("run", step, grade, saved)
	lineage := reports[0].GetReport().Lineage
	lineage.Attempt, lineage.Ancestors, lineage.Lifts = attempt, ancestors, lifts
	c.write(reports...)
	c.drain()
	return saved.Path
}

func TestVerifyProvesTheTrainingThatTheJobHasGoneBackTo(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	wanted := c.save(8, pb.Grade_screened, func(*pb.Report) {})
	c.save(4, pb.Grade_clean, func(r *pb.Report) { r.Lineage.Attempt = 2 })
	expect(t, "verify run"+c.service+" -- false", 0, "clean already")
	c.leave("launches")
	fixture.Must(t, os.WriteFile(filepath.Join(c.job("run").Membership.Folder, "launches", "newest"), []byte("3 1"), 0o666))
	expect(t, "verify run"+c.service+" -- false", exitFinding, wanted+" was not proved")
}
