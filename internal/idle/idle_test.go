package idle

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCoresComeAtOnceAndGoSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var used atomic.Int64
		var isIdle atomic.Bool
		go follow(t.Context(), func() time.Duration { return time.Duration(used.Load()) },
			func() { isIdle.Store(false) }, func() { isIdle.Store(true) })
		synctest.Wait()
		for i, phase := range []struct {
			share    float64
			looks    int
			wantIdle bool
		}{{0.01, calmLooks - 1, false}, {0.01, 1, true}, {0.05, 100, true}, {0.5, 1, false}, {0, calmLooks - 1, false}, {0, 1, true}} {
			for range phase.looks {
				used.Add(int64(phase.share * float64(lookEvery)))
				time.Sleep(lookEvery)
				synctest.Wait()
			}
			if isIdle.Load() != phase.wantIdle {
				t.Fatalf("after phase %d, %+v, idle is %v", i, phase, isIdle.Load())
			}
		}
	})
}
