package judge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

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
