package process

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// attributes gives a child its own process group, so that Ctrl-C does not reach it, and has the kernel kill
// it if the drill is killed.
func attributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// adoptingSocket returns both ends of a socket for a Forker, and makes this process the parent of its
// descendants' orphans.
func adoptingSocket() (ours, theirs *os.File, err error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return nil, nil, err
	}
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	return os.NewFile(uintptr(ends[0]), "forker"), os.NewFile(uintptr(ends[1]), "drill"), nil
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
