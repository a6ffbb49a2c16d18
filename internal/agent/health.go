package agent

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/replayaudit/replayaudit/internal/credential"
)

const (
	lockFile = "agent.lock"
	// serviceFile has the service's addresses, so that a starting job can ask whether its chips are named.
	serviceFile = "agent.service"
	// credentialFile has the path of the agent's credential, for a job that has none and may read that one.
	credentialFile = "agent.credential"
	// standingFile is not empty if the last agent was meant to stay.
	standingFile = "agent.standing"
	// errorFile says why the agent's calls fail, for as long as they do.
	errorFile = "agent.error"
	// successorFile says that another agent is waiting for the lock.
	successorFile = "agent.next"
	handoverLimit = 5 * scanEvery
	// keySettles is how long the rest of a new credential is given to arrive after its key.
	keySettles = 5 * time.Second
)

// IsRunning reports whether an agent is shipping the spool at the given path.
func IsRunning(spool string) bool {
	lock, err := os.Open(filepath.Join(spool, lockFile))
	if err != nil {
		return false
	}
	defer lock.Close()
	return syscall.Flock(int(lock.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == syscall.EWOULDBLOCK
}

// IsStanding reports whether the last agent of the spool at the given path was meant to outlast jobs.
func IsStanding(spool string) bool {
	noted, _ := os.ReadFile(filepath.Join(spool, standingFile))
	return len(noted) > 0
}

// Service returns the addresses that the running agent of the spool at the given path was started with, if known.
func Service(spool string) []string {
	addresses, _ := os.ReadFile(filepath.Join(spool, serviceFile))
	if len(addresses) == 0 || !IsRunning(spool) {
		return nil
	}
	return strings.Split(string(addresses), ",")
}

// Trouble returns why the agent of the spool at the given path cannot reach the service, or "" if it can or
// none is running.
func Trouble(spool string) string {
	reason, _ := os.ReadFile(filepath.Join(spool, errorFile))
	if !IsRunning(spool) {
		return ""
	}
	return string(reason)
}

// noteTrouble notes why a run's calls fail, or with "" that they do not. It writes all runs' reasons to errorFile,
// or removes that file if there are none. An agent without a spool on disk does nothing.
func (a *agent) noteTrouble(run, reason string) {
	if a.Spool == "" {
		return
	}
	a.troublesMu.Lock()
	defer a.troublesMu.Unlock()
	if delete(a.troubles, run); reason != "" {
		a.troubles[run] = reason
	}
	if path := filepath.Join(a.home(), errorFile); len(a.troubles) == 0 {
		_ = os.Remove(path)
	} else {
		_ = os.WriteFile(path, []byte(strings.Join(slices.Compact(slices.Sorted(maps.Values(a.troubles))), "\n")), 0o666)
	}
}

// isFailing does not go by errorFile, which a full disk cannot hold.
func (a *agent) isFailing() bool {
	a.troublesMu.Lock()
	defer a.troublesMu.Unlock()
	return len(a.troubles) > 0
}

// takeOver takes the spool's lock. If the agent that holds it cannot reach the service, the cause may be a
// credential or an address that has since been corrected, so that agent is asked to exit.
func takeOver(s *spool, dir string) error {
	err := takeLock(s)
	if errors.Is(err, ErrRunning) && Trouble(dir) != "" {
		request := filepath.Join(dir, successorFile)
		defer os.Remove(request)
		for began := time.Now(); errors.Is(err, ErrRunning) && time.Since(began) < handoverLimit; err = takeLock(s) {
			_ = os.WriteFile(request, nil, 0o666)
		}
	}
	return err
}

// hasOutdatedKey reports whether this is a failing agent that a job started, whose credential has since been replaced
// in place. The old one may be revoked, and no operator restarts such an agent.
func (a *agent) hasOutdatedKey() bool {
	if a.ExitWhenIdle == 0 || a.Key == nil || !a.isFailing() {
		return false
	}
	path := filepath.Join(a.CredentialDir, credential.KeyFile)
	key, err := os.ReadFile(path)
	info, unseen := os.Stat(path)
	return err == nil && unseen == nil && !bytes.Equal(key, a.Key) && time.Since(info.ModTime()).Abs() > keySettles
}

// shouldMakeWay reports whether this agent should exit for a waiting successor. Only a failing agent that a
// job started does so, and never one that an operator runs as a service.
func (a *agent) shouldMakeWay() bool {
	request, err := os.Stat(filepath.Join(a.home(), successorFile))
	return a.ExitWhenIdle > 0 && err == nil && time.Since(request.ModTime()) < scanEvery && a.isFailing()
}
