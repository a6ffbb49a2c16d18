package process

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// attributes gives a child its own process group, so that Ctrl-C does not reach it, and has the kernel kill
// it if the drill is killed.
func attributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// limitFiles makes a process's writes to files fail, or succeed again, by setting its limit on file size.
func limitFiles(pid int, full bool) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &limit); err != nil {
		return err
	}
	if full {
		limit.Cur = 0
	}
	return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil)
}
