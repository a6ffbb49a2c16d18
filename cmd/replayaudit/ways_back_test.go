package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// awaitPins waits until the checkpoints of exactly these steps are pinned.
func (r loggedRun) awaitPins(want ...uint32) {
	r.t.Helper()
	var pinned []uint32
	defer func() { r.t.Log("pinned:", pinned) }()
	fixture.Eventually(r.t, "the right ones are pinned", func() bool {
		feedback, _ := os.ReadFile(filepath.Join(r.spool("h0"), "runs", r.job("run").Run+".json"))
		pinned = nil
		for step, path := range r.paths {
			if strings.Contains(string(feedback), path+`"`) {
				pinned = append(pinned, step)
			}
		}
		slices.Sort(pinned)
		return slices.Equal(pinned, want)
	})
}

func TestNoWayBackIsGivenUpWhileADoubtIsOpen(t *testing.T) {
	t.Parallel()
	for name, accuse := range map[string]func(loggedRun){
		"named":         func(r loggedRun) { r.name(2) },
		"lone suspect":  func(r loggedRun) { r.write(untraced("run", 51, 2)...); r.drain() },
		"failed sample": func(r loggedRun) { r.failSample() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startLoggedRun(t)
			r.awaitPins(10, 40, 50)
			accuse(r)
			for step := uint32(100); step <= 600; step += 100 {
				r.save(2, step, &pb.Point{Attempt: 1, Step: 50})
			}
			want := []uint32{10, 40, 50, 300, 400, 600}
			if name == "failed sample" { // It withdraws all after step 20.
				want = slices.Insert(want, 1, 20)
			}
			r.awaitPins(want...)
			expect(t, r.lookBack("s0"), 0, "in no doubt")
			r.awaitPins(10, 300, 400, 600)
		})
	}
}

func TestStepZeroIsNotPinnedInPlaceOfTheFirstSave(t *testing.T) {
	t.Parallel()
	r := loggedRun{cluster: startCluster(t, 1), paths: map[uint32]string{}}
	for step := uint32(0); step <= 20; step += 4 {
		r.save(1, step)
	}
	r.awaitPins(4, 8, 16, 20)
}

func TestTheNextCheckpointIsPinnedBesideAWayBackThatIsLost(t *testing.T) {
	t.Parallel()
	r := loggedRun{cluster: startCluster(t, 1), paths: map[uint32]string{}}
	for _, step := range []uint32{10, 20, 300} {
		r.save(1, step)
	}
	fixture.Must(t, os.RemoveAll(r.paths[10]))
	r.awaitPins(10, 20, 300)
}

func TestASupervisedJobReturnsToBeforeWhatASampleOfTheUpdateWithdrew(t *testing.T) {
	t.Parallel()
	for steering, step := range map[string]uint32{"nothing": 20, "erred-15": 10} {
		r := startLoggedRun(t, steering)
		records := untraced("run", 55, 2)
		records[0].GetCaseFile().Doubts = []*pb.Doubt{{
			Chip: fixture.Chip("run", 2), At: &pb.Point{Attempt: 1, Step: 55}, FirstAttempt: 1, LastPassedSample: &pb.Point{Attempt: 1, Step: 25}, BeyondGradient: true,
		}}
		r.write(records...)
		r.drain()
		supervisor, starts := background(t, strings.Fields(r.supervise("s0,s1"))...), fmt.Sprintf("step-%d;", step)
		r.awaitStarts(starts)
		r.save(2, 60, &pb.Point{Attempt: 1, Step: step})
		r.finish(supervisor, 0, starts)
	}
}

func TestAnOrderToBeginAgainSaysWhichAttemptsItDiscards(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, "erred-3").name(2)
	expect(t, r.lookBack("s1,s2"), exitErred)
	supervise, _, _ := strings.Cut(r.supervise("s0"), " -- ")
	expect(t, supervise+" -- printenv REPLAYAUDIT_RESUME REPLAYAUDIT_DISCARDED UNSET", exitFinding, "from-scratch\n1\n")
}
