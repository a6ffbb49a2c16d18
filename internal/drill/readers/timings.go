package readers

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/replayaudit/replayaudit/internal/drill/history"
)

// slowAfter is the time above which a read is also counted under the second in which it was due, to show what
// slow reads coincide with.
const slowAfter = 50 * time.Millisecond

// timings is how a load's reads went.
type timings struct {
	errors, stale atomic.Int64
	untimed       atomic.Int64       // Later messages of a stream, which have no due time.
	buckets       [2000]atomic.Int64 // Bucket i counts the reads that took up to 1.01^i microseconds.

	mu   sync.Mutex
	slow map[int]int
}

// answered counts a read. dueAt is on the history's clock.
func (t *timings) answered(dueAt float64, took time.Duration) {
	bucket := math.Ceil(math.Log(float64(took.Microseconds()+1)) / math.Log(1.01))
	t.buckets[min(int(bucket), len(t.buckets)-1)].Add(1)
	if took > slowAfter {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.slow == nil {
			t.slow = map[int]int{}
		}
		t.slow[int(dueAt)]++
	}
}

// missed counts a read that got no up-to-date answer as if it had taken the whole timeout. Otherwise a
// service could improve its percentiles by giving up early.
func (t *timings) missed(dueAt float64, why *atomic.Int64) {
	why.Add(1)
	t.answered(dueAt, Timeout)
}

func (t *timings) result(query string) history.Record {
	var timed int64
	for i := range t.buckets {
		timed += t.buckets[i].Load()
	}
	percentileMs := func(share float64) float64 {
		var below int64
		for i := 0; timed > 0; i++ {
			if below += t.buckets[i].Load(); float64(below) >= share*float64(timed) {
				return math.Round(math.Pow(1.01, float64(i))) / 1e3
			}
		}
		return 0
	}
	return history.Record{
		Kind: "reads", Query: query, Count: int(timed + t.untimed.Load()), Errors: int(t.errors.Load()), Stale: int(t.stale.Load()),
		P50Ms: percentileMs(0.5), P99Ms: percentileMs(0.99), MaxMs: percentileMs(1), Slow: t.slow,
	}
}
