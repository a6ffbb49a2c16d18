package idle

import (
	"syscall"
	"time"
)

// timerSlack is how late a timer may fire. The kernel's default is 50 µs.
const timerSlack = time.Millisecond

// relaxTimers lengthens the naps of the runtime's monitor thread, so that a waking is over before the first
// one is. It waits for every thread, and one that hangs on a file system would stop the process, so it is
// called only at the start. Later threads inherit the setting. In a build with cgo it does nothing.
func relaxTimers() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
