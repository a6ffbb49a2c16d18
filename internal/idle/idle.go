// Package idle makes a Go process cheap while it has little to do.
//
// Such a process spends most of its time in the scheduler. Each time that a timer or a packet wakes it, the
// runtime wakes more threads to look for work, and its monitor thread naps 20 µs at a time until they are all
// asleep again. Each of those switches takes a core from whatever else runs on the machine, such as training.
package idle

import (
	"context"
	"os"
	"runtime"
	"syscall"
	"time"
)

const (
	lookEvery = 500 * time.Millisecond
	// A process is busy if it uses more than this share of one core, and idle again after calmLooks
	// looks without that.
	busyShare = 0.25
	calmLooks = 6
)

// UseOneCore is for a process that never needs more. Call it first in main.
func UseOneCore() {
	relaxTimers()
	if !operatorChoseCores() {
		runtime.GOMAXPROCS(1)
	}
}

// UseCoresAsNeeded runs Go code on one core while the process is idle, and on all while it is busy, until ctx
// ends. Call it first in main.
func UseCoresAsNeeded(ctx context.Context) {
	relaxTimers()
	if !operatorChoseCores() {
		go follow(ctx, processorTime, runtime.SetDefaultGOMAXPROCS, func() { runtime.GOMAXPROCS(1) })
	}
}

func operatorChoseCores() bool { return os.Getenv("GOMAXPROCS") != "" }

// follow calls onBusy and onIdle when the process becomes so. It starts out busy.
func follow(ctx context.Context, used func() time.Duration, onBusy, onIdle func()) {
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	for calm, before := 0, used(); ; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		now := used()
		if (now - before).Seconds() > busyShare*lookEvery.Seconds() {
			if calm >= calmLooks {
				onBusy()
			}
			calm = 0
		} else if calm++; calm == calmLooks {
			onIdle()
		}
		before = now
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a wrong argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
