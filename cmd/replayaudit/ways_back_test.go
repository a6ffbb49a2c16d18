package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestTheCheckpointBeforeAChipJoinedIsPinnedBeforeItIsNamed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	var paths []string
	var ancestors []*pb.Point
	for attempt, hosts := range [][]int{{1}, {1, 2}, {1, 2}} {
		launch, step := &pb.Launch{FirstAttempt: uint32(attempt + 1)}, uint32(10*attempt+10)
		for _, host := range hosts {
			chip := fixture.Chip("other", host)
			id := judge.IDOf(chip.Host, chip.Serial).Packed()
			launch.Chips = append(launch.Chips, id[:]...)
		}
		saved := fixture.Checkpoint(t, c.job("run").Membership.Folder, step)
		reports := fixture.Reports("run", step, pb.Grade_screened, saved)
		for _, e := range reports {
			l := e.GetReport().Lineage
			e.Launch, l.Attempt, l.Ancestors, l.LastPassedSample = launch, launch.FirstAttempt, ancestors, &pb.Point{Attempt: launch.FirstAttempt, Step: step}
		}
		c.write(reports...)
		c.drain()
		paths, ancestors = append(paths, saved.Path), append(ancestors, &pb.Point{Attempt: launch.FirstAttempt, Step: step})
	}
	var feedback []byte
	fixture.Eventually(t, "the newest is pinned", func() bool {
		feedback, _ = os.ReadFile(filepath.Join(c.spool("h0"), "runs", c.job("run").Run+".json"))
		return strings.Contains(string(feedback), paths[2])
	})
	for _, path := range paths { // as retention would
		if !strings.Contains(string(feedback), path) {
			fixture.Must(t, os.RemoveAll(path))
		}
	}
	c.write(fixture.Inquest("other", 25, 2)...)
	c.awaitVerdict(0, "other")
	expect(t, "resume run --accept screened"+c.service, 0, paths[0]+"\n")
}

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

func TestNoLookBackIsAdvisedOrStartedAfterASampleFindsAWrongUpdate(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t)
	records := untraced("run", 55, 2)
	records[0].GetCaseFile().Doubts = []*pb.Doubt{{
		Chip: fixture.Chip("run", 2), At: &pb.Point{Attempt: 1, Step: 55}, FirstAttempt: 1, LastPassedSample: &pb.Point{Attempt: 1, Step: 25},
	}}
	r.write(records...)
	r.drain()
	r.expectNoLookBack()
	expect(t, r.lookBack("s0"), exitFinding, "no replay can end this doubt")
}

func TestAJobWithoutALogHearsNothingOfLookingBack(t *testing.T) {
	t.Parallel()
	r := loggedRun{cluster: startCluster(t, 1), steering: t.TempDir()}
	r.screenBetweenSamples()
	r.name(2).expectNoLookBack()
}

// expectNoLookBack checks that no command mentions one, and that a supervisor which may redo no step calls a person.
func (r loggedRun) expectNoLookBack() {
	r.t.Helper()
	supervise := r.superviseWith("s0,s1", "--redo-at-most 0")
	for _, words := range []string{"status run" + r.service, "resume run" + r.service, supervise} {
		said, _ := command(strings.Fields(words)...).CombinedOutput()
		if regexp.MustCompile(`(?i)look(ing|ed)?[ -]back\b|idle-replays`).Match(said) || words == supervise && !strings.Contains(string(said), "nowhere to resume") {
			r.t.Errorf("%s says: %s", words, said)
		}
	}
}

func TestAJobWithoutALogBeginsAgainUnlessThatIsTooFarBack(t *testing.T) {
	t.Parallel()
	r := loggedRun{cluster: startCluster(t, 1), steering: t.TempDir()}
	r.screenBetweenSamples()
	r.name(2)
	expect(t, r.superviseWith("s0", "--redo-at-most 49"), exitFinding, "from step 50 to step 0", "--redo-at-most")
	withoutTheNamedHost := strings.Replace(r.superviseWith("s0", "--redo-at-most 50"), "h2,", "", 1)
	background(t, strings.Fields(withoutTheNamedHost)...)
	r.awaitStarts("from-scratch;")
}

func TestOnlyAPersonSendsAJobTooFarBackToACheckpoint(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, "erred-25").name(2)
	expect(t, r.lookBack("s1,s2"), exitErred)
	expect(t, r.superviseWith("s0", "--redo-at-most 29"), exitFinding, "from step 50 to step 20")
	background(t, strings.Fields(r.superviseWith("s0", "--redo-at-most 30"))...)
	r.awaitStarts("step-20;")
}

func TestAnOrderToBeginAgainSaysWhichAttemptsItDiscards(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, "erred-3").name(2)
	expect(t, r.lookBack("s1,s2"), exitErred)
	supervise, _, _ := strings.Cut(r.supervise("s0"), " -- ")
	expect(t, supervise+" -- printenv REPLAYAUDIT_RESUME REPLAYAUDIT_DISCARDED UNSET", exitFinding, "from-scratch\n1\n")
}

func TestAJobThatBeginsAgainBeginsWhereItWasTold(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t, "erred-3").name(2)
	expect(t, r.lookBack("s1,s2"), exitErred)
	supervise, _, _ := strings.Cut(r.supervise("s0"), " -- ")
	cmd := command(strings.Fields(supervise + " -- printenv REPLAYAUDIT_RESUME UNSET")...)
	cmd.Env = append(cmd.Environ(), "REPLAYAUDIT_RESUME=/another/run")
	if said, _ := cmd.Output(); !strings.HasPrefix(string(said), "/another/run\n") {
		t.Errorf("the job got %q", said)
	}
}
