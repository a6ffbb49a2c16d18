package supervisor

import (
	"math/rand/v2"
	"testing"
)

// live runs a job with a checkpoint in each 200 steps. diesAfter gives the last step of a start. It returns the step of
// the checkpoint at which the job was given up, or steps, and how many starts that took.
func live(steps uint32, diesAfter func(from uint32) uint32) (saved uint32, starts int) {
	for f := (failures{}); saved < steps; {
		starts++
		if reached := diesAfter(saved); reached-reached%200 > saved {
			saved = reached - reached%200
			f = failures{from: saved, launches: starts}
		} else if f.add(reached, 0) != nil {
			return saved, starts
		}
	}
	return steps, starts
}

// One start in five dies before its first step, as a large job takes minutes to start.
func TestFortyDaysOfOrdinaryCrashesHardlyEverEndARun(t *testing.T) {
	const steps, seeds = 576_000, 1000
	ended := 0
	for seed := range uint64(seeds) {
		random := rand.New(rand.NewPCG(seed, 0))
		saved, _ := live(steps, func(from uint32) uint32 {
			if from > 0 && random.IntN(5) == 0 {
				return from
			}
			return from + uint32(200*random.ExpFloat64())
		})
		if saved < steps {
			ended++
		}
	}
	if ended > seeds/100 {
		t.Errorf("%d of %d runs were given up", ended, seeds)
	}
}

func TestABrokenJobIsGivenUp(t *testing.T) {
	tries := uint32(0)
	for name, each := range map[string]struct {
		diesAfter func(from uint32) uint32
		starts    int
	}{
		"before its first step": {func(from uint32) uint32 { return from }, 3},
		"as it resumes":         {func(uint32) uint32 { return 200 }, 1 + 6},
		"at one step":           {func(uint32) uint32 { return 350 }, 1 + 3},
		"at about one step":     {func(uint32) uint32 { tries++; return 350 + tries%3 }, 1 + 3},
		"at two steps by turns": {func(uint32) uint32 { tries++; return 50 + tries%2*50 }, 5},
		"never at one step":     {func(uint32) uint32 { tries++; return tries * 5 % 200 }, mostFailures},
	} {
		if saved, starts := live(1000, each.diesAfter); saved == 1000 || starts != each.starts {
			t.Errorf("%s: it came to step %d in %d starts", name, saved, starts)
		}
	}
}
