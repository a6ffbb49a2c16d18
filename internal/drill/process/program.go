// Package process starts a drill's programs, and does to them what failing machines do: kills them, pauses
// them, fills their disks and skews their clocks.
//
// program.go has all of that. forker.go starts processes faster, and the other files hold the parts that depend on the operating system.
package process

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"
)

// Program runs one process at a time. A fault that is applied to it lasts across restarts until it is undone,
// and faults may overlap. The zero value is ready for use.
type Program struct {
	mu      sync.Mutex
	current *Process
	downs   int
	freezes int
	fulls   int
	skew    time.Duration
	cpu     time.Duration
}

// Command says what to start.
type Command struct {
	Args []string
	Env  []string // Added to the drill's own.
	Log  string   // The file that standard error is appended to.
	// Forker, if set, forks the process. Args then lacks the program's name, and Env is the forker's.
	Forker *Forker
	// OnLine gets each line of standard output. If it is nil, they go to the log.
	OnLine func(p *Process, line []byte)
}

// Process is one start of a Program.
type Process struct {
	Stdin io.Writer
	// Done is closed once the process has ended and its output has been handled.
	Done <-chan struct{}
	// Code, once Done is closed, is the exit code, or -1 after a signal.
	Code int
	// Killed, once Done is closed, tells whether the drill ended it.
	Killed bool

	os    *os.Process
	ended chan struct{}
}

// starter runs functions on one thread that never exits. The kernel sends the parent-death signal when the
// thread that started a child ends, and Go may end any other thread.
var starter = sync.OnceValue(func() chan<- func() {
	starts := make(chan func())
	go func() {
		runtime.LockOSThread()
		for start := range starts {
			start()
		}
	}()
	return starts
})

func command(args, env []string) *exec.Cmd {
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), env...), attributes()
	return cmd
}

// startTied starts cmd so that it ends when the drill does, and no sooner.
func startTied(cmd *exec.Cmd) error {
	started := make(chan error)
	starter() <- func() { started <- cmd.Start() }
	return <-started
}

func (c Command) start(stdin, stdout, stderr *os.File) (*os.Process, error) {
	if c.Forker != nil {
		return c.Forker.fork(c.Args, stdin, stdout, stderr)
	}
	cmd := command(c.Args, c.Env)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = stdin, stdout, stderr
	err := startTied(cmd)
	return cmd.Process, err
}

// Start starts c. It returns nil and no error if the program is down or still running.
func (p *Program) Start(c Command) (*Process, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.downs > 0 || p.current != nil {
		return nil, nil
	}
	log, logErr := os.OpenFile(c.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	stdin, input, inErr := os.Pipe()
	lines, stdout, outErr := os.Pipe()
	logged, stderr, errErr := os.Pipe() // Through a pipe, so that a full disk does not silence it.
	defer closeAll(stdin, stdout, stderr)
	done := make(chan struct{})
	process := &Process{Stdin: input, Done: done, ended: make(chan struct{})}
	err := errors.Join(logErr, inErr, outErr, errErr)
	if err == nil && c.OnLine != nil {
		process.os, err = c.start(stdin, stdout, stderr)
	} else if err == nil {
		process.os, err = c.start(stdin, stderr, stderr)
	}
	if err != nil {
		closeAll(log, input, lines, logged)
		return nil, err
	}
	p.current = process
	p.inherit()

	var logging sync.WaitGroup
	logging.Go(func() { _, _ = io.Copy(log, logged) })
	go func() {
		state, err := process.os.Wait()
		_ = logged.SetReadDeadline(time.Now().Add(time.Second)) // A child of its own may hold the pipe.
		logging.Wait()
		closeAll(log, input, logged)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.current, process.Code = nil, state.ExitCode()
		if err == nil {
			p.cpu += state.UserTime() + state.SystemTime()
		}
		close(process.ended)
	}()
	go func() {
		scanner := bufio.NewScanner(lines)
		scanner.Buffer(nil, 16<<20)
		for scanner.Scan() {
			c.OnLine(process, scanner.Bytes())
		}
		lines.Close()
		<-process.ended
		close(done)
	}()
	return process, nil
}

func closeAll(files ...*os.File) {
	for _, each := range files {
		each.Close()
	}
}

// inherit applies the faults in force to a new process. Errors are ignored, since each fault has worked on an
// earlier one.
func (p *Program) inherit() {
	if p.fulls > 0 {
		_ = limitFiles(p.current.os.Pid, true)
	}
	if p.skew != 0 {
		_ = p.applySkew()
	}
	if p.freezes > 0 {
		p.signal(syscall.SIGSTOP)
	}
}

func (p *Program) signal(s syscall.Signal) {
	if p.current != nil {
		_ = p.current.os.Signal(s) // It may have just ended.
	}
}

// Keep runs c until ctx ends, restarting it as an init system would. It calls died when the process cannot
// start, or ends without the drill having killed it.
func (p *Program) Keep(ctx context.Context, c Command, died func(code int, err error)) {
	defer p.Kill()
	for ctx.Err() == nil {
		pause := 20 * time.Millisecond
		process, err := p.Start(c)
		if err != nil {
			died(-1, err)
			pause = time.Second
		} else if process != nil {
			select {
			case <-ctx.Done():
				return
			case <-process.Done:
			}
			if !process.Killed {
				died(process.Code, nil)
				pause = time.Second
			}
		}
		Sleep(ctx, pause)
	}
}

// Sleep waits for d, and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// Kill sends SIGKILL and waits until the process is gone.
func (p *Program) Kill() {
	p.mu.Lock()
	process := p.current
	if process != nil {
		process.Killed = true
		p.signal(syscall.SIGKILL)
	}
	p.mu.Unlock()
	if process != nil {
		<-process.ended
	}
}

// Quit sends SIGQUIT, at which the programs write their stacks to their logs, and a Go program ends.
func (p *Program) Quit() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current != nil {
		p.current.Killed = true
		p.signal(syscall.SIGQUIT)
		p.signal(syscall.SIGCONT)
	}
}

// CPU is the processor time of all the program's processes that have ended.
func (p *Program) CPU() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.cpu
}

// IsDown reports whether Start would refuse because of a fault.
func (p *Program) IsDown() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.downs > 0
}

// change calls apply(1) under the lock, and returns a function that calls apply(-1).
func (p *Program) change(apply func(sign int) error) (undo func(), err error) {
	locked := func(sign int) error {
		p.mu.Lock()
		defer p.mu.Unlock()
		return apply(sign)
	}
	undo = sync.OnceFunc(func() { _ = locked(-1) })
	if err = locked(1); err != nil {
		undo()
	}
	return undo, err
}

// Down kills the program and keeps it from starting until undo is called.
func (p *Program) Down() (undo func()) {
	undo, _ = p.change(func(sign int) error { p.downs += sign; return nil })
	p.Kill()
	return undo
}

// Freeze pauses the program with SIGSTOP until undo is called.
func (p *Program) Freeze() (undo func()) {
	undo, _ = p.change(func(sign int) error {
		if p.freezes += sign; p.freezes > 0 {
			p.signal(syscall.SIGSTOP)
		} else {
			p.signal(syscall.SIGCONT)
		}
		return nil
	})
	return undo
}

// FillDisk makes the program's every write to a file fail until undo is called.
func (p *Program) FillDisk() (undo func(), err error) {
	return p.change(func(sign int) error {
		if p.fulls += sign; p.current == nil {
			return nil
		}
		return limitFiles(p.current.os.Pid, p.fulls > 0)
	})
}

// Skew moves the program's wall clock by offset until undo is called.
func (p *Program) Skew(offset time.Duration) (undo func(), err error) {
	return p.change(func(sign int) error {
		if p.skew += time.Duration(sign) * offset; p.current == nil {
			return nil
		}
		return p.applySkew()
	})
}

func (p *Program) applySkew() error {
	p.signal(syscall.SIGSTOP)
	if p.freezes == 0 {
		defer p.signal(syscall.SIGCONT)
	}
	return setClock(p.current.os.Pid, p.skew)
}

// Ended reports whether Done is closed.
func (p *Process) Ended() bool {
	select {
	case <-p.Done:
		return true
	default:
		return false
	}
}
