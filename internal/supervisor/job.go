package supervisor

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/replayaudit/replayaudit/internal/client"
)

// job is the command and all that it starts: a process group.
type job struct {
	cmd     *exec.Cmd
	ended   chan struct{}
	failure error // Set before ended is closed.
}

func (c Config) launch(s start) (*job, error) {
	j := &job{cmd: exec.Command(c.Command[0], c.Command[1:]...), ended: make(chan struct{})}
	j.cmd.Env = append(os.Environ(), "REPLAYAUDIT_RUN="+c.Run, "REPLAYAUDIT_HOSTS="+strings.Join(s.hosts, ","), "REPLAYAUDIT_RESUME="+s.resume)
	// These tell the library that REPLAYAUDIT_RESUME is no person's order. A PyTorch job then asks the service
	// itself, each time that its workers start.
	j.cmd.Env = append(j.cmd.Env, "REPLAYAUDIT_OFFERED="+s.resume, "REPLAYAUDIT_OFFERED_BY="+c.Addresses)
	if s.accept != client.Best {
		j.cmd.Env = append(j.cmd.Env, "REPLAYAUDIT_ACCEPT="+s.accept.String())
	}
	if s.fromScratch { // It differs from the offer, so it is an order. It lapses once a later attempt has saved.
		j.cmd.Env = append(j.cmd.Env, "REPLAYAUDIT_RESUME="+client.FromScratch, fmt.Sprint("REPLAYAUDIT_DISCARDED=", c.inquiry.discardedThrough))
	}
	if s.doubt != nil {
		j.cmd.Env = append(j.cmd.Env, client.LooksBack+"=1")
	}
	if c.AcceptDoubtful || s.doubt != nil {
		j.cmd.Env = append(j.cmd.Env, client.AcceptDoubtful+"=1")
	} else {
		j.cmd.Env = append(j.cmd.Env, client.AcceptDoubtful+"=0")
	}
	j.cmd.Stdout, j.cmd.Stderr, j.cmd.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	if err := j.cmd.Start(); err != nil {
		return nil, fmt.Errorf("cannot start the job: %w", err)
	}
	go func() {
		j.failure = j.cmd.Wait()
		close(j.ended)
	}()
	return j, nil
}

func (j *job) await(most time.Duration) {
	select {
	case <-j.ended:
	case <-time.After(most):
	}
}

// stop ends the job with SIGTERM, and after grace with SIGKILL, and returns how the command ended. A signal
// fails only if the process group is gone already.
func (j *job) stop(grace time.Duration) error {
	_ = syscall.Kill(-j.cmd.Process.Pid, syscall.SIGTERM)
	j.await(grace)
	_ = syscall.Kill(-j.cmd.Process.Pid, syscall.SIGKILL)
	<-j.ended
	return j.failure
}
