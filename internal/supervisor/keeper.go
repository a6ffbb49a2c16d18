package supervisor

import (
	"context"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// KeeperCommand is the hidden subcommand that calls Keep.
	KeeperCommand = "keep-job"

	lookPeriod  = 100 * time.Millisecond
	looksPerLog = 300

	// ReplayersGrace is short, since a verifier or a replayer has nothing to save.
	ReplayersGrace = 2 * time.Second

	// The keeper may be given two locks to hold, such as that of BeAlone.
	firstLock, secondLock = 3, 4
)

// Keep runs a job's command, and returns its exit code once all that it started has ended. It must be all that
// its process does, since that adopts the job's orphans: torchrun's workers have sessions of their own, so
// nothing else leads to them once torchrun has died.
//
// Its standard input is the leash, a socket that the supervisor closes to stop the job, or by dying. Then, or when
// the command ends or ctx is done, what is left gets SIGTERM, and after grace SIGKILL. A byte on the leash says
// that nothing is left.
func Keep(ctx context.Context, command []string, grace time.Duration) (code int, err error) {
	OutliveTheLog()
	syscall.CloseOnExec(firstLock) // The job's agents outlive it.
	syscall.CloseOnExec(secondLock)
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	cmd := exec.Command(command[0], command[1:]...)
	runtime.LockOSThread() // If the keeper is killed, the command is told to end. That goes by the thread that started it.
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	if err := cmd.Start(); err != nil {
		sayEnded()
		return 0, err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		stop()
	}()
	ending, childless := make(chan syscall.WaitStatus, 1), make(chan struct{})
	go func() {
		defer close(childless)
		reap(cmd.Process.Pid, func(status syscall.WaitStatus) { ending <- status; stop() })
	}()
	<-ctx.Done()
	endAll(cmd.Process.Pid, grace, childless)
	status := <-ending
	sayEnded()
	if status.Signaled() {
		return 128 + int(status.Signal()), nil
	}
	return status.ExitStatus(), nil
}

// sayEnded fails only if the supervisor has died.
func sayEnded() { _, _ = os.Stdin.Write([]byte{0}) }

// OutliveTheLog makes a write to a closed pipe fail, where it would end the process. Children do not inherit that.
func OutliveTheLog() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

// reap collects this process's children until it has none, and calls ended for the first one, leader.
func reap(leader int, ended func(syscall.WaitStatus)) {
	for {
		var status syscall.WaitStatus
		if pid, err := syscall.Wait4(-1, &status, 0, nil); pid == leader {
			ended(status)
			leader = 0 // Its number may be used again.
		} else if err != nil && err != syscall.EINTR {
			return
		}
	}
}

// endAll returns once the job has no process left. A signal fails if its process has just gone, or is another user's.
func endAll(group int, grace time.Duration, childless <-chan struct{}) {
	_ = syscall.Kill(-group, syscall.SIGTERM)
	deadline, told := time.Now().Add(grace), map[int]bool{}
	// One look can miss a process whose parent ends meanwhile.
	for empty, overdue := 0, 0; empty < 2; {
		select {
		case <-childless:
			return
		case <-time.After(lookPeriod):
		}
		left, err := survivors(group)
		if empty++; len(left) > 0 || err != nil {
			empty = 0
		}
		if time.Now().After(deadline) {
			if overdue++; overdue%looksPerLog == 0 {
				slog.Warn("waiting for processes of the job that SIGKILL has not ended", "count", len(left), "error", err)
			}
		}
		for _, p := range left {
			if overdue > 0 {
				_ = syscall.Kill(p.PID, syscall.SIGKILL)
			} else if p.PPID == os.Getpid() && p.PGRP != group && !told[p.PID] { // It has no parent to tell it.
				told[p.PID] = true
				_ = syscall.Kill(p.PID, syscall.SIGTERM)
			}
		}
	}
}

// survivors lists this process's descendants, but for the agents that the library started. Those must still send
// the job's last evidence.
func survivors(group int) (left []procfs.ProcStat, err error) {
	all, err := procfs.AllProcs()
	children := map[int][]procfs.ProcStat{}
	for _, p := range all {
		if stat, gone := p.Stat(); gone == nil {
			children[stat.PPID] = append(children[stat.PPID], stat)
		}
	}
	for next := children[os.Getpid()]; len(next) > 0; next = next[1:] {
		if p := next[0]; p.PGRP == group || !isAgent(p.PID) {
			left, next = append(left, p), append(next, children[p.PID]...)
			delete(children, p.PID)
		}
	}
	return left, err
}

func isAgent(pid int) bool {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	words, _ := p.CmdLine()
	return len(words) > 2 && words[1] == "agent" && words[2] == "--spool"
}
