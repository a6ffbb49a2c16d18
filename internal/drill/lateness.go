package drill

import (
	"context"
	"runtime"
	"time"

	"github.com/replayaudit/replayaudit/internal/drill/process"
)

// tooLate is raft's shortest election timeout. The drill's proxies carry the nodes' heartbeats, so a drill
// that is later than this is a fault of the network that no scenario asked for.
const tooLate = 800 * time.Millisecond

// watchLateness finds the longest that the drill's own work had to wait for a processor.
func (d *drill) watchLateness(ctx context.Context) {
	const period = 250 * time.Millisecond
	for began := time.Now(); process.Sleep(ctx, period); began = time.Now() {
		runtime.Gosched() // A timer jumps the queue in which the proxies wait.
		d.late = max(d.late, time.Since(began)-period)
	}
}
