package drill

import (
	"os"
	"runtime/pprof"
	"time"

	"github.com/replayaudit/replayaudit/internal/drill/process"
)

// dumpStacks has programs that are about to be killed write their stacks to their logs. A hang is rare, so
// the drill that meets one is often the only chance to explain it.
func dumpStacks(programs []*process.Program) {
	for _, p := range programs {
		p.Quit()
	}
	time.Sleep(500 * time.Millisecond)
}

func (d *drill) dumpOwnStacks() {
	if log, err := os.Create(d.logPath("drill")); err == nil {
		_ = pprof.Lookup("goroutine").WriteTo(log, 2) // The drill's result does not depend on it.
		log.Close()
	}
}
