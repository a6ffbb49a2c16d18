//go:build chaos

package drill_test

import (
	"cmp"
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
)

var (
	firstSeed = flag.Int64("seed", 1, "the first seed")
	seeds     = flag.Int64("seeds", 16, "how many seeds to play on each size of cluster")
)

const (
	faultsPerSeed = 63 // On both sizes together, so that the default seeds must bring over 1,000.
	cleanMovesS   = 20
	rejoinS       = 30
	leaderDeathS  = 10
)

func TestChaos(t *testing.T) {
	var mu sync.Mutex
	total := 0
	t.Cleanup(func() {
		if t.Logf("%d faults in all", total); total < faultsPerSeed*int(*seeds) {
			t.Errorf("that is fewer than %d for each seed", faultsPerSeed)
		}
	})
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, "-nodes"), func(t *testing.T) {
			t.Parallel()
			staged := map[string]int{}
			var moves, rejoins, waits []float64
			t.Cleanup(func() {
				t.Logf("staged: %v", staged)
				t.Logf("heal to a newer clean checkpoint: %+v", history.SpreadOf(moves))
				t.Logf("heal to a node serving:           %+v", history.SpreadOf(rejoins))
				t.Logf("corrupted step to verdict:        %+v", history.SpreadOf(waits))
			})
			for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
				t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
					t.Parallel()
					s := load(t, "chaos/everything")
					s.Seed, s.Service = seed, scenario.Service{LedgerNodes: nodes}
					summary, h := play(t, s)
					if summary.CleanMoves.Max > cleanMovesS || summary.Rejoins.Max > rejoinS {
						t.Errorf("after a heal, clean took %v s to move and a node %v s to serve", summary.CleanMoves.Max, summary.Rejoins.Max)
					}
					for _, note := range summary.Notes {
						if !nodeRestart.MatchString(note) && !damagedOnceChosen(h, note) {
							t.Errorf("unexpected: %s", note)
						}
					}
					for i, run := range summary.Runs {
						if run.SHA256 != faultFreeState(t, s.Runs[i]) {
							t.Errorf("not the fault-free state: %v", run)
						}
						if len(run.Unnamed) > 0 {
							t.Logf("%v", run)
						}
					}
					mu.Lock()
					defer mu.Unlock()
					for kind, count := range summary.Staged {
						staged[kind], total = staged[kind]+count, total+count
					}
					rejoins = append(rejoins, h.Rejoins()...)
					for _, run := range s.Runs {
						moves, waits = append(moves, h.CleanMoves(run.ID)...), append(waits, h.Run(run.ID).Waits()...)
					}
				})
			}
		})
	}
}

// A node exits when its disk is full.
var nodeRestart = regexp.MustCompile(`^n\d ended by itself and is restarted`)

// damagedOnceChosen reports whether a note is the trainer's refusal of a checkpoint that an event
// damaged after the scheduler had sent the last question that was answered with it.
func damagedOnceChosen(h *history.History, note string) bool {
	return slices.ContainsFunc(h.Events, func(e history.Record) bool {
		chosenLater := func(r history.Record) bool { return r.Path == e.Path && cmp.Or(r.Sent, r.T) > e.T }
		return e.Path != "" && strings.Contains(note, "cannot resume from "+e.Path+":") &&
			!slices.ContainsFunc(h.Run(e.Run).Resumed, chosenLater)
	})
}

func TestChaosLeaderDeath(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, "-nodes"), func(t *testing.T) {
			t.Parallel()
			var waits [2][]float64
			t.Cleanup(func() {
				if t.Failed() {
					return
				}
				added := slices.Max(waits[1]) - slices.Min(waits[0])
				t.Logf("left alone: %+v", history.SpreadOf(waits[0]))
				t.Logf("leader killed: %+v", history.SpreadOf(waits[1]))
				if t.Logf("a leader's death adds at most %.2f s", added); added > leaderDeathS {
					t.Errorf("the limit is %d s", leaderDeathS)
				}
			})
			for i, name := range []string{"left-alone", "killed"} {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					s := load(t, "chaos/leader-deaths")
					s.Service, s.Events = scenario.Service{LedgerNodes: nodes}, s.Events[:i*len(s.Events)]
					summary, h := play(t, s)
					if waits[i] = h.Run("job").Waits(); len(waits[i]) != len(s.Corruptions) || len(summary.Skipped) > 0 {
						t.Errorf("%d chips were named; skipped: %v", len(waits[i]), summary.Skipped)
					}
				})
			}
		})
	}
}
