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

// everyStep steers the mock script alike in all steps, since the steps to replay are drawn at random.
func everyStep(prefix string) (files []string) {
	for step := 1; step <= 50; step++ {
		files = append(files, fmt.Sprint(prefix, step))
	}
	return files
}

func (r loggedRun) testHost(host, runsOn string) string {
	return fmt.Sprintf("test-host run %s --for 1ns%s -- %s mock-script %s %s", host, r.service, os.Args[0], r.steering, runsOn)
}

func TestARepairRecordsAPassedHostTestWhichClearsNoStep(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t).name(2)
	expect(t, r.testHost("h2", "h2"), 0, "Host h2 passed", "h2w0 matched")
	expect(t, "repair h2 --note mended"+r.service, 0, "mended (Host h2 passed test-host")
	expect(t, "resume run --accept screened"+r.service, exitFinding, "replayaudit look-back")
}

func TestAHostThatFailedItsTestIsNotRepairedUnlessAPersonInsists(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, everyStep("erred-")...).name(2)
	expect(t, r.testHost("h2", "h2"), exitFinding, "Host h2 FAILED", "h2w0 got another result")
	expect(t, "repair h2 --note mended"+r.service, exitFinding, "nothing was recorded")
	expect(t, "repair h2 --note mended --despite-test"+r.service, 0, "mended (Host h2 FAILED")
}

func TestAHostTestWithoutAReplayOnThatHostHasNoOutcome(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t)
	expect(t, r.testHost("s0", "s1"), exitUsage, "no outcome", `ran on host "s1"`)
	expect(t, "test-host run s0"+r.service+" -- true", exitUsage, "no outcome", "must start the job's own script")
	r.steer(everyStep("gap-")...)
	expect(t, r.testHost("s0", "s0"), exitUsage, "no outcome", "the log has a gap")
}

func TestAHostThatMatchesOnlySomeUpdatesDoesNotPassItsTest(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t)
	for step := 2; step <= 50; step += 2 {
		r.steer(fmt.Sprint("unmatched-", step))
	}
	expect(t, r.testHost("s0", "s0"), exitUsage, "no outcome", "left another weight")
}

func TestIdleSparesThatFindAnErrorSendTheJobBackToBeforeTheEarliest(t *testing.T) {
	t.Parallel()
	for _, spares := range []string{"s0,s1", "s0"} {
		t.Run(spares, func(t *testing.T) {
			t.Parallel()
			r := startLoggedRun(t, "erred-25", "erred-44")
			supervisor := background(t, strings.Fields(r.superviseWith(spares, "--idle-replays 1s"))...)
			fixture.Eventually(t, "the job has gone back, onto a spare", func() bool {
				_, hosts, _ := strings.Cut(r.starts(), "step-20")
				return hosts == ";" || strings.HasSuffix(hosts, ",s0;")
			})
			for _, name := range []string{"erred-25", "erred-44"} {
				fixture.Must(t, os.Remove(filepath.Join(r.steering, name)))
			}
			r.save(2, 60, &pb.Point{Attempt: 1, Step: 20})
			r.finish(supervisor, 0, r.starts())
			expect(t, "verdicts run"+r.service, 0, "Nobody is named")
		})
	}
}

func TestAnErrorThatIdleSparesConfirmLeavesEarlierStepsInDoubtUntilTheyAreReplayed(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, "gap-25", "erred-44")
	background(t, strings.Fields(r.superviseWith("s0,s1", "--idle-replays 1s"))...)
	fixture.Eventually(t, "the job has gone back", func() bool { return strings.Count(r.starts(), ";") >= 2 })
	expect(t, "resume run --accept screened"+r.service, 0, r.paths[20]+"\n")
}

func TestALookBackFinishesWhatIdleSparesBeganBeforeTheirSupervisorWasKilled(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, "erred-25")
	r.recordAnErrorOfH2()
	expect(t, "resume run --accept screened"+r.service, exitFinding, "replayaudit look-back")
	expect(t, r.lookBack("s0,s1"), exitErred, "ERRED at step 25", r.paths[20])
}

func TestANewSupervisorLeavesOutAHostThatReplaysWentAgainst(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t)
	r.recordAnErrorOfH2()
	expect(t, r.lookBack("s0"), exitErred, r.paths[40])
	background(t, strings.Fields(r.supervise("s0"))...)
	r.awaitStarts("step-40;")
}

// recordAnErrorOfH2 does so for step 44, as idle spares would.
func (r loggedRun) recordAnErrorOfH2() {
	found := &pb.LookBack{Chip: fixture.Chip("run", 2), Differed: []*pb.Point{{Attempt: 1, Step: 44}}, Replayers: spares("s0", "s1"), Id: "id"}
	_, err := client.Node(r.addresses[0]).RecordLookBack(r.t.Context(), &api.RecordLookBackRequest{Run: r.job("run").Run, LookBack: found})
	fixture.Must(r.t, err)
}
