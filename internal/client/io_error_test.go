package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// whileFailing runs work on a thread on which one system call always gives EIO.
func whileFailing(t *testing.T, call uint32, work func() error) (err error) {
	// A kernel that has filters objects only to the missing one.
	if err := unix.Prctl(unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, 0, 0, 0); errors.Is(err, unix.EINVAL) {
		t.Skip("this kernel has no seccomp filters")
	}
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: call, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EIO)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program, setUp := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}, make(chan error)
	go func() {
		runtime.LockOSThread() // It stays locked, so the thread ends with this goroutine.
		failure := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
		if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program))); errno != 0 {
			failure = errno
		}
		err = work()
		setUp <- failure
	}()
	if failure := <-setUp; failure != nil {
		t.Fatal("the filter was refused:", failure)
	}
	return err
}

func TestResumeRefusesOnAnIOError(t *testing.T) {
	folder := t.TempDir()
	job, newest := fixture.NewJob(t, "run", folder), fixture.Checkpoint(t, folder, 20)
	fixture.Must(t, os.Mkdir(filepath.Join(folder, "doubtful"), 0o777))
	for name, fault := range map[string]struct {
		call  uint32
		notes bool // They are read first, so the fault does not get as far as the checkpoint.
	}{
		"reading a checkpoint":    {unix.SYS_READ, false},
		"looking at a checkpoint": {unix.SYS_NEWFSTATAT, false},
		"listing the notes":       {unix.SYS_GETDENTS64, true},
		"looking for notes":       {unix.SYS_NEWFSTATAT, true},
	} {
		t.Run(name, func(t *testing.T) {
			var answer *api.NewestCleanResponse
			asked := 0
			ask := func(*api.NewestCleanRequest) (*api.NewestCleanResponse, error) {
				asked++
				return &api.NewestCleanResponse{Available: true, Attempt: 1, Step: 20, Grade: pb.Grade_clean, Path: newest.Path, Files: newest.Files}, nil
			}
			if fault.notes {
				ask = client.HeedingFolder(folder, false, ask)
			}
			resume := func() (err error) {
				answer, _, err = client.ResumeHashing(true, job.Run, client.Best, ask)
				return err
			}
			err := whileFailing(t, fault.call, resume)
			if !errors.Is(err, unix.EIO) || answer.GetAvailable() || asked > 1 {
				t.Errorf("after %d requests it gives %v, %v", asked, answer, err)
			}
			if err := resume(); err != nil || !answer.Available {
				t.Errorf("once the error has passed it gives %v, %v", answer, err)
			}
		})
	}
}
