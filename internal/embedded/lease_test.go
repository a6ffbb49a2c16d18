package embedded

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/replayaudit/replayaudit/internal/fixture"
)

// leaseFor returns the lease that a process on host gets, and how long it waited.
func leaseFor(t *testing.T, dir, host string) (*lease, time.Duration) {
	began := time.Now()
	l, err := awaitLease(t.Context(), dir, holder{Host: host, Locks: host}, func(progress) {})
	fixture.Must(t, err)
	return l, time.Since(began)
}

func TestALeaseThatBeatsIsNeverTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := t.TempDir()
		fixture.SpoolBytes(t, filepath.Join(dirOf(folder), "spools", "h0"), nil)
		job, _ := leaseFor(t, dirOf(folder), "gpu7")
		go job.keep(t.Context())
		ctx, cancel := context.WithTimeout(t.Context(), 4*leaseLasts)
		defer cancel()
		var told progress
		fixture.Must(t, serve(ctx, folder, nil, func(p progress) { told = p }))
		if beside := (&Access{folder: folder}).progress(nil); beside != told {
			t.Errorf("a command that waits behind it knows only %v", beside)
		}
		if err := job.check(); err != nil || told.Beat != 0 || !strings.Contains(told.Text, "runs on gpu7") {
			t.Errorf("the job's lease gives %v, and the other was told %v", err, told)
		}
	})
}

func TestOnlyAnotherMachinesSilentLeaseIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		paused, _ := leaseFor(t, dir, "a")
		if _, waited := leaseFor(t, dir, "b"); waited < leaseLasts || !errors.Is(paused.keep(t.Context()), errLeaseLost) {
			t.Errorf("it waited %v, and the old lease gives %v", waited, paused.check())
		}
		restarted, afterKill := leaseFor(t, dir, "b")
		paused.release()
		fixture.Must(t, restarted.check())
		restarted.release()
		last, afterEnd := leaseFor(t, dir, "a")
		if afterKill+afterEnd != 0 {
			t.Errorf("it waited %v after a kill on the same machine, and %v after a proper end", afterKill, afterEnd)
		}
		for number := 1; number <= last.number; number++ {
			if _, err := takeLease(last.dir, number, holder{Host: "slow"}); err == nil || last.check() != nil {
				t.Errorf("a slow process took lease %d", number)
			}
		}
	})
}
