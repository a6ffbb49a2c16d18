package supervisor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/replayaudit/replayaudit/internal/typed"
)

// The hosts come from a fixed list, or from a command that is asked each time that some are needed. Either way they are
// only candidates: goodHosts leaves out those that the service holds something against. See journal/hosts-from-a-command.md.

const (
	mostAnswerBytes    = 16 << 20
	longestAskingPause = 30 * time.Second
	// A shell exits with these if it cannot run a command.
	notExecutable, notFound = 126, 127
)

var (
	errTooFew = errors.New("no start is possible")
	// errUnusable marks an answer that will not get better by waiting, unless the command has worked before.
	errUnusable = errors.New("--hosts-from is of no use")
)

// pool is what the supervisor remembers of the command's answers.
type pool struct {
	sync.Mutex
	// listed has every host of any answer, and whether it was last found unfit.
	listed map[string]bool
}

// isListed reports whether the supervisor has ever been given that host.
func (c Config) isListed(host string) bool {
	if c.HostsFrom == "" {
		return slices.Contains(c.Hosts, host)
	}
	c.pool.Lock()
	defer c.pool.Unlock()
	_, listed := c.pool.listed[host]
	return listed
}

func (c Config) noteUnfit(host string, unfit bool) {
	if c.HostsFrom != "" {
		c.pool.Lock()
		defer c.pool.Unlock()
		c.pool.listed[host] = unfit
	}
}

// fewest is the smallest number of hosts that the job can run on.
func (c Config) fewest() int {
	if c.Fewest == 0 {
		return c.Need
	}
	return c.Need - (c.Need-c.Fewest)/c.ShrinkBy*c.ShrinkBy
}

// sizeFor returns how many of some hosts the job takes. There must be at least its fewest.
func (c Config) sizeFor(hosts int) int {
	if hosts >= c.Need {
		return c.Need
	}
	return hosts - (hosts-c.fewest())%c.ShrinkBy
}

// chooseHosts returns a start with the hosts and the spares for the one after last.
func (c Config) chooseHosts(ctx context.Context, last start) (s start, err error) {
	var good []string
	if c.HostsFrom == "" {
		good, err = c.goodHosts(ctx, c.Hosts)
	} else {
		good, s.recalled, err = c.awaitHosts(ctx, last.hosts)
	}
	if err != nil {
		return s, err
	}
	size := c.sizeFor(len(good))
	if s.hosts, s.spares = good[:size], good[size:]; size < c.Need {
		c.Log.Warn("no spare is left, so the job gets fewer hosts", "hosts", size, "need", c.Need)
	}
	return s, nil
}

// awaitHosts asks the command until it lists all that the job needs, or HostsWait is over. The job's former hosts come
// first, if they are listed. recalled are those that are not, though nothing is held against them.
func (c Config) awaitHosts(ctx context.Context, former []string) (good, recalled []string, err error) {
	fit, _, _, err := c.sortHosts(ctx, former)
	if err != nil {
		return nil, nil, err
	}
	var lastListed []string
	for began, pause := time.Now(), retryPause; ; pause = min(2*pause, longestAskingPause) {
		listed, problem := c.askForHosts(ctx, "job", c.Need, nil)
		left := c.HostsWait - time.Since(began)
		if problem == nil {
			lastListed = slices.Clone(listed)
		} else if left <= 0 && len(lastListed) > 0 { // One failure at the end does not undo that answer.
			listed, problem = lastListed, nil
		}
		if problem == nil {
			isListed := setOf(listed)
			isGone := func(host string) bool { return !isListed[host] }
			kept, isFormer := slices.DeleteFunc(slices.Clone(former), isGone), setOf(former)
			recalled = slices.DeleteFunc(slices.Clone(fit), func(host string) bool { return isListed[host] })
			if len(c.placed) == 0 {
				c.notePlaces(listed[:min(len(listed), c.Need)])
			}
			good, problem = c.goodHosts(ctx, append(kept, slices.DeleteFunc(listed, func(host string) bool { return isFormer[host] })...))
			if problem != nil && !errors.Is(problem, errTooFew) {
				return nil, nil, problem
			}
		}
		switch {
		case problem == nil && (len(good) >= c.Need || left <= 0):
			return good, recalled, nil
		case errors.Is(problem, errUnusable) && len(c.placed) == 0:
			return nil, nil, problem
		case left <= 0:
			return nil, nil, fmt.Errorf("after --hosts-wait of %v: %w", c.HostsWait, problem)
		case problem == nil:
			problem = fmt.Errorf("only %d of %d are listed and fit", len(good), c.Need)
		}
		c.inquiry.stopSpares() // They may have the hosts that it lacks.
		if c.Log.Warn("waiting for hosts", "reason", problem); !sleep(ctx, min(pause, left)) {
			return nil, nil, errors.New("interrupted")
		}
	}
}

// sparesFor returns the hosts that replayers or a verifier may use beside a running job. Nothing waits for those,
// so the command is asked once.
func (c Config) sparesFor(ctx context.Context, s start, purpose string, wanted int) (spares []string) {
	if c.HostsFrom == "" {
		return s.spares
	}
	listed, err := c.askForHosts(ctx, purpose, wanted, s.hosts)
	if err == nil {
		isBusy := setOf(s.hosts)
		spares, _, _, err = c.sortHosts(ctx, c.outvotedLast(slices.DeleteFunc(listed, func(host string) bool { return isBusy[host] })))
	}
	if err != nil && ctx.Err() == nil {
		c.Log.Warn("there are no spares for now", "for", purpose, "reason", err)
	}
	return spares
}

// outvotedLast returns the hosts, with those that replays have gone against at the end.
func (c Config) outvotedLast(hosts []string) []string {
	hosts = slices.Clone(hosts)
	for _, host := range c.sampling.outvoted {
		if i := slices.Index(hosts, host); i >= 0 {
			hosts = append(slices.Delete(hosts, i, i+1), host)
		}
	}
	return hosts
}

// askForHosts runs the command once. It is told what the hosts are for, how many are wanted, and which are of no use.
func (c Config) askForHosts(ctx context.Context, purpose string, wanted int, busy []string) ([]string, error) {
	c.pool.Lock()
	unfit := maps.Clone(c.pool.listed)
	c.pool.Unlock()
	maps.DeleteFunc(unfit, func(_ string, isUnfit bool) bool { return !isUnfit })
	avoided := strings.Join(slices.Concat(slices.Sorted(maps.Keys(unfit)), busy), "\n")

	limited, cancel := context.WithTimeout(ctx, c.HostsWait)
	defer cancel()
	cmd := exec.CommandContext(limited, "sh", "-c", c.HostsFrom, "hosts-from", purpose, fmt.Sprint(wanted))
	answer, complaint := &capped{}, &capped{}
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(avoided+"\n"), answer, complaint
	cmd.SysProcAttr, cmd.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, retryPause
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	err := cmd.Run()
	said := bytes.TrimSpace(complaint.text)
	switch {
	case answer.isFull:
		return nil, fmt.Errorf("%w: it prints over %d MiB", errUnusable, mostAnswerBytes>>20)
	case err == nil || errors.Is(err, exec.ErrWaitDelay): // It may leave a process behind that holds its allocation.
	case limited.Err() != nil:
		return nil, fmt.Errorf("--hosts-from has not answered in %v", c.HostsWait)
	case cmd.ProcessState.ExitCode() == notExecutable || cmd.ProcessState.ExitCode() == notFound:
		return nil, fmt.Errorf("%w: %.500q", errUnusable, said)
	default:
		return nil, fmt.Errorf("--hosts-from has failed (%w): %.500q", err, said)
	}
	hosts, err := typed.HostList(string(answer.text))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnusable, err)
	} else if len(hosts) == 0 {
		return nil, errors.New("--hosts-from lists no host")
	}
	c.pool.Lock()
	defer c.pool.Unlock()
	for _, host := range hosts {
		c.pool.listed[host] = unfit[host]
	}
	return hosts, nil
}

// capped keeps a command's output, and fails once that is too long.
type capped struct {
	text   []byte
	isFull bool
}

func (w *capped) Write(data []byte) (int, error) {
	if w.isFull = len(w.text)+len(data) > mostAnswerBytes; w.isFull {
		return 0, errUnusable
	}
	w.text = append(w.text, data...)
	return len(data), nil
}

func setOf(hosts []string) map[string]bool {
	set := make(map[string]bool, len(hosts))
	for _, host := range hosts {
		set[host] = true
	}
	return set
}
