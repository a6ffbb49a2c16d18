package drill

import (
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/fixture"
)

// The service's limits; docs/results.md has the figures. Without -full each is a small case, of which only the answers
// and the ledger's size count.

var fortyDays = flag.Int("starts", 3000, "with -full, the starts of a run of forty days")

const trials = 3

func TestLimitsOfALongHistory(t *testing.T) {
	for _, limit := range sized([]struct{ chips, rejoinS, rejoinTenfoldS int }{{4096, 2, 20}, {131072, 5, 20}}, []struct{ chips, rejoinS, rejoinTenfoldS int }{{16384, 0, 0}}) {
		t.Run(fmt.Sprint(limit.chips), func(t *testing.T) {
			r, starts := newRig(t, 0, limit.chips/8), sized(*fortyDays, 10)
			cpuOfAStart := func(until int) float64 {
				measured := starts / 10
				r.skipTo(until - 2*measured)
				r.restartUntil(until - measured)
				before := r.metric("process_cpu_seconds_total")
				r.restartUntil(until)
				return (r.metric("process_cpu_seconds_total") - before) * 1000 / float64(measured)
			}
			r.restartUntil(1)
			early, mib := cpuOfAStart(starts), r.ledgerMiB()
			r.record("the nodes' CPU for a start, ms", early, 0)
			r.record("the ledger, MiB", mib, 100)
			r.rejoin("", limit.rejoinS)

			late := cpuOfAStart(10 * starts)
			r.record("after ten times as many, the nodes' CPU for a start, ms", late, 1.5*early)
			r.record("after ten times as many, the ledger, MiB", r.ledgerMiB(), 0)
			if grown := r.ledgerMiB() - mib; !*fullSize && grown > 90*0.04 {
				t.Errorf("90 restarts added %.1f MiB; each one's list has 0.25", grown)
			}
			r.rejoin("after ten times as many, ", limit.rejoinTenfoldS)
		})
	}
}

// rejoin kills a follower, and times it until it gives the right answers again.
func (r *rig) rejoin(when string, limitS int) {
	j := r.jobs[0]
	for _, disk := range sized([]string{"its own", "its own", "its own", "an empty"}, []string{"its own"}) {
		n := r.cluster.nodes[(r.leader()+1)%3]
		start := n.Down()
		if disk == "an empty" {
			fixture.Must(r.T, os.RemoveAll(n.dir))
		}
		start()
		took := r.until("it rejoins", func() bool { return r.newest(n, j) != nil })
		r.record(when+"a rejoin on "+disk+" disk, s", took.Seconds(), float64(limitS))
		r.mustKnow(n, j, fmt.Sprintf("attempt-%d-step-%d", j.starts, 200*j.starts))
	}
	r.record(when+"a node's memory, MiB", r.cluster.nodes[r.leader()].Memory().OwnMiB, 0)
}

func TestLimitsOfFiftyRunsAfterAnOutage(t *testing.T) {
	sizes, starts := make([]int, sized(50, 4)), sized(60, 2)
	for i := range sizes {
		sizes[i] = sized(328, 12)
	}
	r := newRig(t, starts, append(sizes, 32)...)
	r.restartUntil(starts)
	r.startHosts()
	for range sized(trials, 1) {
		drained := r.saveUnder(func(save func()) {
			for _, n := range r.cluster.nodes {
				defer n.Freeze()()
			}
			save()
			time.Sleep(sized(12*time.Second, time.Second))
		}, sized(10, 2), func() {})
		r.record("the spools drain, s", drained.Seconds(), 30)
	}
}

func TestLimitsOfAMillionChipsWithTheLeaderPaused(t *testing.T) {
	starts := sized(30, 2)
	r := newRig(t, starts, sized(131072, 160), 32)
	r.restartUntil(starts)
	r.startHosts()
	for trial := range sized(trials, 1) + 1 {
		leader, before := r.cluster.nodes[r.leader()], r.ledgerMiB()
		drained := r.saveUnder(func(save func()) { save() }, sized(12, 2), func() {
			time.AfterFunc(sized(10*time.Second, 2*time.Second), leader.Freeze())
		})
		r.record("the spools drain, s", drained.Seconds(), 0)
		if grown := r.ledgerMiB() - before; trial > 0 { // The first also lists the start's chips.
			if r.record("what a checkpoint and the verdicts add to the ledger, MiB", grown, 1); grown > 1 {
				t.Errorf("a checkpoint added %.1f MiB", grown)
			}
		}
	}
}
