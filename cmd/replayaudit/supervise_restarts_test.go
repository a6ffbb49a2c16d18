package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// crash has the mock script fail, and waits for its next start.
func (r loggedRun) crash(starts string) {
	r.t.Helper()
	r.steer("crash")
	r.awaitStarts(starts)
}

func (r loggedRun) release(name string) {
	fixture.Must(r.t, os.Remove(filepath.Join(r.steering, name)))
}

func (r loggedRun) replayersStarted() int {
	text, _ := os.ReadFile(filepath.Join(r.steering, "replayers"))
	return len(text)
}

func TestOnlyFailuresAtOneStepEndASupervisorSoon(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 10, pb.Grade_clean)
	note := filepath.Join(c.job("run").Membership.Folder, "progress")
	s := c.supervised("--hosts h0 --need 1", `echo $$ >worker; printf x >>starts; n=$(wc -c <starts); echo $((n+1)) $((n<6 ? 10+10*n : 70)) 0 >`+note+`; exit 1`)
	fixture.Must(t, s.Start())
	if s.callsAPerson("failed 3 times at about step 71"); len(s.read("starts")) != 8 {
		t.Errorf("it made the starts %q", s.read("starts"))
	}
}

// The job has no grace at all, and goes on only once its supervisor has seen the naming.
func TestAJobIsNotStoppedWhileItWritesARescueCheckpoint(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("run", 4, pb.Grade_clean)
	note := filepath.Join(c.job("run").Membership.Folder, "progress")
	s := c.supervised("--hosts h0,h1,h2,h3 --need 4", `echo 2 4 1 >`+note+`; echo $$ >worker
		until grep -q "stopping the job" supervise.log; do sleep 0.1; done; sleep 1; touch rescued; echo 2 4 0 >`+note+`; `+worker)
	fixture.Must(t, s.Start())
	s.await("worker", "\n")
	c.write(fixture.Inquest("run", 5, 2)...)
	s.callsAPerson("only 3 are not named")
	if _, err := os.Stat(filepath.Join(c.dir, "rescued")); err != nil {
		t.Error(err)
	}
}

func TestAJobThatIsSentBackAndDoesNothingHasNotEndedWell(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, "erred-25", "end").name(2)
	expect(t, r.lookBack("s1,s2"), exitErred)
	for _, flags := range []string{"", "--accept-doubtful"} {
		expect(t, r.superviseWith("s0", flags), exitFinding, "sent back from step 50 to step 20")
	}
}

func TestANewSupervisorFollowsADifferenceThatTheLastOneHadNotConfirmed(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, "erred-25", "hold-on-h0", "hold-on-h1", "hold-on-h2", "hold-on-h3")
	first := background(t, strings.Fields(r.superviseWith("s0", "--idle-replays 1s"))...)
	r.awaitStatus("UNSETTLED: host s0 got another result")
	kill(first)
	expect(t, "status run"+r.service, exitFinding, "UNSETTLED")
	r.steer("end")
	expect(t, r.superviseWith("s0", "--look-back=false"), exitFinding, "replays have not settled that")
	for host := range 4 {
		r.release(fmt.Sprint("hold-on-h", host))
	}
	r.release("end")
	background(t, strings.Fields(r.supervise("s0"))...)
	fixture.Eventually(t, "the job has gone back", func() bool { return strings.Contains(r.starts(), "step-20") })
}

func TestRestartsDoNotPutOffThePauseForALookBack(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, "erred-25").name(2)
	background(t, strings.Fields(r.supervise("s0"))...)
	r.awaitStarts("step-50;")
	r.save(2, 600, &pb.Point{Attempt: 1, Step: 50})
	r.crash("step-50;step-600;")
	r.save(3, 1050, &pb.Point{Attempt: 1, Step: 50}, &pb.Point{Attempt: 2, Step: 600})
	r.awaitStarts("step-50;step-600;step-20;")
}

func TestReplayersOutlastTheJobsRestarts(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, "hold-20").name(2)
	supervisor := background(t, strings.Fields(r.supervise("s0,s1"))...)
	r.awaitStarts("step-50;")
	r.awaitStatus("Looking back at h2w0: 29 of 50 steps")
	r.save(2, 60, &pb.Point{Attempt: 1, Step: 50})
	r.crash("step-50;step-60;")
	r.release("hold-20")
	if r.finish(supervisor, 0, "step-50;step-60;"); r.replayersStarted() != 1 {
		t.Errorf("they were started %d times", r.replayersStarted())
	}
}

func TestACrashDoesNotEndAJobThatTrainsOnInDoubt(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, "gap-5").name(2)
	supervisor := background(t, strings.Fields(r.superviseWith("s0,s1,s2", "--redo-at-most 10"))...)
	r.awaitStarts("step-50;")
	r.awaitStatus("cannot be replayed")
	r.save(2, 60, &pb.Point{Attempt: 1, Step: 50})
	r.crash("step-50;step-60;")
	r.finish(supervisor, exitFinding, "step-50;step-60;")
}

func TestSparesTryALogOnTheJobsDisksAgainOnceTheJobTrains(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, "gap-5")
	r.logOnOwnDisks()
	supervisor := background(t, strings.Fields(r.name(2).superviseWith("s0,s1,s2", "--redo-at-most 10"))...)
	r.awaitStarts("step-50;")
	r.awaitStatus("cannot be replayed")
	r.release("gap-5")
	r.save(2, 60, &pb.Point{Attempt: 1, Step: 50})
	r.awaitStatus("its gradients matched")
	r.finish(supervisor, 0, "step-50;")
}

func TestAnOldErrorIsUndoneThoughTheJobHasTrainedOnDuringTheSearch(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, "erred-25").name(2)
	r.save(2, 30_000, &pb.Point{Attempt: 1, Step: 50})
	expect(t, r.lookBack("s1,s2"), exitErred)
	expect(t, r.superviseWith("s0", "--redo-at-most 20000"), exitFinding, "--redo-at-most is 20000")
	background(t, strings.Fields(r.supervise("s0"))...)
	r.awaitStarts("step-20;")
}

func TestSparesLookBackAtAChipThatIsNamedAfterItHasLeftTheJob(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t)
	supervisor := background(t, strings.Fields(strings.Replace(r.superviseWith("s0,s1", "--grace 0s"), "h2,", "", 1))...)
	r.awaitStarts("step-50;")
	r.save(2, 60, &pb.Point{Attempt: 1, Step: 50})
	r.name(2)
	r.awaitStatus("its gradients matched")
	r.finish(supervisor, 0, "step-50;step-60;")
}

// The job has stopped in its first attempt, which is not to have finished. Only its second start ends well.
func TestAJobThatExitsWith0InTheMiddleOfItsTrainingIsStartedAgain(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"it finishes", "its script ends"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			c.certify("run", 10, pb.Grade_clean)
			end := func(attempt uint32, finished bool) {
				reports := fixture.Reports("run", 12, pb.Grade_clean, nil)
				for _, e := range reports {
					e.GetReport().Ended, e.GetReport().Finished, e.GetReport().Lineage.Attempt = true, finished, attempt
				}
				c.write(reports...)
				c.drain()
			}
			note := filepath.Join(c.job("run").Membership.Folder, "progress")
			end(1, false)
			fixture.Must(t, os.WriteFile(note, []byte("1 12 0 exited"), 0o666))
			s := c.supervised("--hosts h0 --need 1", `printf x >>starts; [ "$(cat starts)" = x ] || until [ -e go-on ]; do sleep 0.1; done`)
			fixture.Must(t, s.Start())
			s.await("starts", "xx")
			if end(2, how == "it finishes"); how == "its script ends" {
				fixture.Must(t, os.WriteFile(note, []byte("2 12 0 exited"), 0o666))
			}
			fixture.Must(t, os.WriteFile(filepath.Join(c.dir, "go-on"), nil, 0o666))
			if err := s.Wait(); err != nil || s.read("starts") != "xx" {
				t.Errorf("%v: %s", err, s.read("supervise.log"))
			}
		})
	}
}
