package judge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// restartedRun is a logged job with a checkpoint in each so many steps, that restarts from some of them.
func restartedRun(steps, every uint32, restartsAt func(step uint32) bool) (j *Judge, newest Checkpoint) {
	j, state := New("run", nil), &pb.Certificate{Attempt: 1}
	defer j.Batch()()
	for state.Step < steps {
		state.Step += every
		path := fmt.Sprint("/saved/", state.Step)
		c := &pb.Certificate{Id: path, Path: path, Attempt: state.Attempt, Step: state.Step, Ancestors: slices.Clone(state.Ancestors), Grade: pb.Grade_screened, Earned: pb.Grade_screened}
		j.Apply(cutShort([]*pb.Entry{{Body: &pb.Entry_Certificate{Certificate: c}, Log: &pb.LogState{On: true}}})[0])
		if newest = (Checkpoint{Certificate: c}); restartsAt(state.Step) {
			state.Ancestors = append(state.Ancestors, &pb.Point{Attempt: state.Attempt, Step: state.Step})
			state.Attempt++
		}
	}
	return j, newest
}

func keptSteps(j *Judge, newest Checkpoint) (steps []uint32) {
	for _, c := range j.WaysBack(newest).ToKeep(func(Checkpoint) bool { return false }) {
		steps = append(steps, c.Step)
	}
	return slices.Compact(slices.Sorted(slices.Values(steps)))
}

func TestRestartsChangeNeitherTheStepsToReplayNorTheWaysBack(t *testing.T) {
	t.Parallel()
	answers := func(restartsAt func(uint32) bool) string {
		j, newest := restartedRun(3000, 10, restartsAt)
		kept, named, erred := keptSteps(j, newest), verdictAgainst(chipNamed("h1w0"), 3001), matchOf("h1w0", 1, 1)
		named.GetVerdict().Attempt = newest.Attempt
		j.Apply(named)
		chips, suffice := j.ToReplay(j.Doubtful().Newest)
		after := uint32(0)
		for _, s := range chips[0].Steps {
			if s.After != after {
				t.Fatalf("%v follows step %d", s, after)
			} else if after = s.Through; s.After < 205 && 205 <= s.Through {
				erred.GetLookBack().Differed = []*pb.Point{{Attempt: s.Attempt, Step: 205}}
			}
		}
		logged := j.StepsToKeep()
		j.Apply(erred)
		return fmt.Sprint(kept, after, suffice, len(logged), logged[0].After, logged[0].Through, j.ErredAt(j.Doubtful().Newest).GetStep())
	}
	want := answers(func(uint32) bool { return false })
	for seed := range 11 {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		if got := answers(func(uint32) bool { return random.IntN(10) < seed }); got != want {
			t.Errorf("seed %d: got %s, want %s", seed, got, want)
		}
	}
}

func TestEachErrorThatALookBackCanFindHasACloseWayBack(t *testing.T) {
	t.Parallel()
	const every = 200
	var before []uint32
	for steps := uint32(24_000); steps < 70_000; steps += 3_400 {
		kept := keptSteps(restartedRun(steps, every, func(uint32) bool { return true }))
		for erred := steps - ExcusingSteps; erred <= steps; erred += 100 {
			if i, _ := slices.BinarySearch(kept, erred); i == 0 || erred-kept[i-1] > closeSteps+every {
				t.Fatalf("at step %d, an error at %d has only %v", steps, erred, kept)
			}
		}
		isBack := func(step uint32) bool { return step <= before[len(before)-1] && !slices.Contains(before, step) }
		if len(kept) > 20 || before != nil && slices.ContainsFunc(kept, isBack) {
			t.Fatalf("it keeps %v, after %v", kept, before)
		}
		before = kept
	}
}

func TestAReplayerThatErrsMuchLaterVoidsNoClearance(t *testing.T) {
	for step, stands := range map[uint32]bool{10 + ExcusingSteps: false, 11 + ExcusingSteps: true} {
		s := newSession(t)
		s.judge.Apply(certificateAt(pb.Grade_screened, 1, 10))
		s.judge.Apply(verdictAgainst(chipNamed("h1w0"), 11))
		s.judge.Apply(matchOf("h1w0", 1, 10))
		s.judge.Heed(func(id ChipID, _ time.Time) string {
			return map[uint64]string{hashOf(replayer.Host): replayer.Name}[id.Host]
		})
		s.judge.Apply(verdictAgainst(replayer, step))
		if got := s.judge.LookBacks()[0]; (got.GradientsMatched != nil) != stands {
			t.Errorf("after a naming at step %d: %v", step, got)
		}
		if s.judge.Apply(certificateAt(pb.Grade_screened, 1, 2*step)); s.judge.CheckLookBack(matchOf("h1w0", 1, 10).GetLookBack()) == nil {
			t.Error("a named chip may replay again")
		}
	}
}

func TestALeadIsOpenUntilItIsAnsweredOrTheJobHasGoneBackBeforeIt(t *testing.T) {
	erred, elsewhere := matchOf("h1w0", 1, 1), matchOf("h1w0", 1, 6)
	erred.GetLookBack().Differed = []*pb.Point{{Attempt: 1, Step: 7}}
	refuted := matchOf("h1w0", 1, 1)
	refuted.GetLookBack().Leads = []*pb.Lead{{At: &pb.Point{Attempt: 1, Step: 7}, Refuted: true}}
	for name, each := range map[string]struct {
		then *pb.Entry
		open int
	}{
		"other steps match": {elsewhere, 1}, "it matches": {matchOf("h1w0", 1, 7), 0}, "it differs": {erred, 0}, "it is refuted": {refuted, 0},
		"a proof": {certificateAt(pb.Grade_clean, 1, 10), 0}, "another beginning": {certificateAt(pb.Grade_screened, 2, 10), 0},
	} {
		s, lead := newSession(t), &pb.LookBack{Id: "lead", Chip: chipNamed("h1w0"), Leads: []*pb.Lead{{At: &pb.Point{Attempt: 1, Step: 7}}}}
		s.judge.Apply(certificateAt(pb.Grade_screened, 1, 10))
		s.judge.Apply(&pb.Entry{Body: &pb.Entry_LookBack{LookBack: lead}})
		if s.judge.Apply(each.then); len(s.judge.LookBacks()[0].Leads) != each.open {
			t.Errorf("%s: %v", name, s.judge.LookBacks())
		}
	}
}

func TestTheLedgerRemembersWhatALogHasLostInEarlierStarts(t *testing.T) {
	s := newSession(t)
	for i, each := range []struct {
		log           *pb.LogState
		keptFrom, gap uint32
	}{
		{&pb.LogState{On: true, KeptFromStep: 5001}, 0, 0}, // The run began from another's checkpoint.
		{&pb.LogState{On: true, KeptFromStep: 5001, Reason: "it has gaps"}, 0, 5020},
		{&pb.LogState{On: true, KeptFromStep: 5001}, 0, 5030},
		{&pb.LogState{On: true, KeptFromStep: 5025}, 5025, 5030},
	} {
		e := certificateAt(pb.Grade_screened, 1, 5010+10*uint32(i))
		e.Log = each.log
		if s.judge.Apply(e); s.judge.LogSoFar().KeptFromStep != each.keptFrom || s.judge.LogSoFar().LastGapStep != each.gap {
			t.Errorf("after %v: %v", each.log, s.judge.LogSoFar())
		}
	}
}
