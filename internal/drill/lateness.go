package drill

import (
	"context"
	"runtime"
	"time"

	"github.com/replayaudit/replayaudit/internal/drill/process"
)

// tooLate is raft's shortest election timeout. The drill's proxies carry the nodes' heartbeats, so if the
// drill waits longer than this for a processor, it causes a network fault that the scenario did not ask for.
const tooLate = 800 * time.Millisecond

// watchLateness measures the longest time that the drill's own goroutines had to wait for a processor.
func (d *drill) watchLateness(ctx context.Context) {
	const period = 250 * time.Millisecond
	for began := time.Now(); process.Sleep(ctx, period); began = time.Now() {
		runtime.Gosched() // A goroutine that a timer wakes skips the run queue, in which the proxies wait.
		d.late = max(d.late, time.Since(began)-period)
	}
}
