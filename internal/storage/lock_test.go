package storage_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/storage"
)

func TestOnlySharedLocksAreHeldTogether(t *testing.T) {
	folder := t.TempDir()
	for _, shared := range [][2]bool{{true, true}, {true, false}, {false, true}, {false, false}} {
		first, err := storage.TryLock(folder, "lock", shared[0])
		if err != nil {
			t.Fatal(err)
		}
		second, err := storage.TryLock(folder, "lock", shared[1])
		if (err == nil) != (shared[0] && shared[1]) || err != nil && !errors.Is(err, storage.ErrLocked) {
			t.Error(shared, err)
		}
		if first.Unlock(); second != nil {
			second.Unlock()
		}
	}
	var all sync.WaitGroup
	var holders atomic.Int32
	for range 4 {
		all.Go(func() {
			lock, err := storage.AwaitLock(t.Context(), folder, "lock", false, func() {})
			if err != nil || holders.Add(1) > 1 {
				t.Error("two hold it, or none can", err)
				return
			}
			time.Sleep(20 * time.Millisecond)
			holders.Add(-1)
			lock.Unlock()
		})
	}
	all.Wait()
}
