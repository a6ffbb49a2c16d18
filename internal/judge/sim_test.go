package judge

// The simulation runs real judges against a model of everything else: a job with faulty chips
// (sim_job_test.go), and agents, a network, nodes and a ledger (sim_service_test.go). It compares
// the ledger with what really happened (sim_check_test.go). A seed decides everything.

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/replayaudit/replayaudit/internal/pb"
)

var (
	schedules = flag.Uint64("schedules", 500, "how many schedules TestSimulation runs")
	onlySeed  = flag.Uint64("seed", 0, "run only this schedule, and log all that happens in it")
)

type world struct {
	*rand.Rand
	job
	service
	truth
	logf  func(format string, args ...any)
	tally map[string]int
}

// broken is the panic with which a schedule ends when a promise fails.
type broken string

func (w *world) require(ok bool, format string, args ...any) {
	if !ok {
		panic(broken(fmt.Sprintf(format, args...)))
	}
}

func (w *world) chance(p float64) bool { return w.Float64() < p }

func pick[T any](w *world, from ...T) T { return from[w.IntN(len(from))] }

// some returns up to n items in random order.
func some[T any](w *world, n int, from []T) []T {
	from = slices.Clone(from)
	w.Shuffle(len(from), func(a, b int) { from[a], from[b] = from[b], from[a] })
	return from[:min(n, len(from))]
}

// simulate runs one schedule, and returns the promise that broke, if any.
func simulate(play func(*world), seed uint64, tally map[string]int, logf func(string, ...any)) (failure broken) {
	defer func() {
		switch r := recover().(type) {
		case nil:
		case broken:
			failure = r
		default:
			panic(fmt.Sprintf("seed %d: %v", seed, r))
		}
	}()
	play(&world{Rand: rand.New(rand.NewPCG(seed, 0)), truth: newTruth(), logf: logf, tally: tally})
	return ""
}

func (w *world) playFaultyChips() {
	w.buildJob()
	w.buildService()
	w.restart(nil)
	for range 5 + w.IntN(25) {
		w.trainStep()
		w.disturbJob()
		w.stepService()
	}
	w.drain()

	// Whatever happened, a job on mended hardware must get to a clean checkpoint again.
	w.healthyNow = true
	w.restart(w.recommended(w.nodes[0]))
	w.trainStep()
	last := w.save()
	w.drain()
	w.checkEnd(last)
}

func TestSimulation(t *testing.T) {
	runSchedules(t, (*world).playFaultyChips,
		"entry: verdict", "entry: summary", "entry: overwrite", "entry: halt", "append: fenced off", "append: cut short",
		"case: harmless", "case: unresolved", "certificate: clean", "certificate: pending", "certificate: tainted",
		"named again", "due: a naming", "due: clean after a harmless case", "job: case reopened", "judge alone tainted a checkpoint",
	)
}

// runSchedules plays every seed, and then reports the lowest ones that failed. It does not stop at the first
// failure, because which seed fails first would depend on how the goroutines were scheduled.
func runSchedules(t *testing.T, play func(*world), mustReach ...string) {
	if *onlySeed != 0 {
		if failure := simulate(play, *onlySeed, map[string]int{}, t.Logf); failure != "" {
			t.Fatal(failure)
		}
		return
	}
	var mu sync.Mutex
	var wg sync.WaitGroup
	total, failures := map[string]int{}, map[uint64]broken{}
	workers := uint64(runtime.GOMAXPROCS(0))
	for first := range workers {
		wg.Go(func() {
			tally := map[string]int{}
			for seed := 1 + first; seed <= *schedules; seed += workers {
				if failure := simulate(play, seed, tally, func(string, ...any) {}); failure != "" {
					mu.Lock()
					failures[seed] = failure
					mu.Unlock()
				}
			}
			mu.Lock()
			defer mu.Unlock()
			for name, count := range tally {
				total[name] += count
			}
		})
	}
	wg.Wait()
	if len(failures) > 0 {
		const maxReported = 20
		for _, seed := range slices.Sorted(maps.Keys(failures))[:min(len(failures), maxReported)] {
			t.Errorf("%s\nreplay it: go test ./internal/judge -run '%s$' -seed %d", failures[seed], t.Name(), seed)
		}
		t.Fatalf("%d of %d schedules failed", len(failures), *schedules)
	}
	for _, name := range slices.Sorted(maps.Keys(total)) {
		t.Logf("%9d %s", total[name], name)
	}
	// A simulation that never gets somewhere says nothing about it.
	for _, name := range mustReach {
		if total[name] == 0 {
			t.Errorf("no schedule reached %q", name)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := range uint64(50) {
		var logs [2][]string
		for i := range logs {
			simulate((*world).playFaultyChips, seed, map[string]int{}, func(format string, args ...any) { logs[i] = append(logs[i], fmt.Sprintf(format, args...)) })
		}
		if len(logs[0]) == 0 || !slices.Equal(logs[0], logs[1]) {
			t.Fatalf("seed %d gave two different schedules", seed)
		}
	}
}

func kindOf(e *pb.Entry) string {
	m := e.ProtoReflect()
	return string(m.WhichOneof(m.Descriptor().Oneofs().ByName("body")).Name())
}
