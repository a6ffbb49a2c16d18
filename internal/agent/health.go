package agent

import (
	"os"
	"path/filepath"
	"syscall"
)

const (
	lockFile = "agent.lock"
	// refusalFile says why the service refuses the agent, for as long as it does.
	refusalFile = "agent.refused"
)

// IsRunning reports whether an agent is shipping a spool.
func IsRunning(spool string) bool {
	lock, err := os.Open(filepath.Join(spool, lockFile))
	if err != nil {
		return false
	}
	defer lock.Close()
	return syscall.Flock(int(lock.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == syscall.EWOULDBLOCK
}

// Refusal returns why the service refuses the agent that is shipping a spool, or "".
func Refusal(spool string) string {
	reason, _ := os.ReadFile(filepath.Join(spool, refusalFile))
	if !IsRunning(spool) {
		return ""
	}
	return string(reason)
}

// noteRefusal takes "" once the service takes calls. An agent without a spool on disk notes nothing.
func (a *agent) noteRefusal(reason string) {
	if a.Spool == "" {
		return
	}
	if path := filepath.Join(a.Spool, refusalFile); reason == "" {
		_ = os.Remove(path)
	} else {
		_ = os.WriteFile(path, []byte(reason), 0o666)
	}
}
