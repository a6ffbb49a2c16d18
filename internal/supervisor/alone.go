package supervisor

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/replayaudit/replayaudit/internal/storage"
)

var errNotAlone = errors.New("another supervisor of this run, or its job, is running on this machine; end that first")

// BeAlone keeps a second supervisor of this run from starting on this machine while the file is open in any process.
// Its job would train in the same folder. The keepers of one that was killed have Grace to end its job, verifiers and replayers.
func (c Config) BeAlone(ctx context.Context) (*os.File, error) {
	// A socket without a file leaves nothing behind, however the process ends.
	name := &net.UnixAddr{Name: "@replayaudit-supervise-" + c.lockID()}
	for began := time.Now(); ; {
		socket, err := net.ListenUnix("unix", name)
		refusal := errNotAlone
		if err == nil {
			stray := c.strayProcess()
			if stray == 0 {
				defer socket.Close()
				return socket.File()
			}
			refusal = errors.Join(fmt.Errorf("%w: its job still has process %d", errNotAlone, stray), socket.Close())
		} else if !errors.Is(err, syscall.EADDRINUSE) {
			return nil, err
		}
		if time.Since(began) > max(c.Grace, ReplayersGrace)+2*retryPause || !sleep(ctx, pollPeriod) {
			return nil, refusal
		}
	}
}

func (c Config) lockID() string {
	run := c.nameAndService()
	if c.Folder != "" {
		run = storage.Resolve(c.Folder)
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte(run)))
}

// jobsMark is in the environment of all that a job starts.
func (c Config) jobsMark() string { return "_REPLAYAUDIT_JOB=" + c.lockID() }

// strayProcess returns a process of an earlier job whose keeper was killed too, or 0. The library's own servers may outlive a job.
func (c Config) strayProcess() int {
	all, _ := procfs.AllProcs()
	mark := c.jobsMark()
	for _, p := range all {
		if env, _ := p.Environ(); slices.Contains(env, mark) && p.PID != os.Getpid() {
			if words, _ := p.CmdLine(); len(words) < 2 || !slices.Contains([]string{"agent", "serve", "serve-log"}, words[1]) {
				return p.PID
			}
		}
	}
	return 0
}

// claimName does the same for two supervisors of one name, of which only one was given the folder.
func (c Config) claimName() (io.Closer, error) {
	stem := fmt.Sprintf("@replayaudit-name-%.12x-", sha256.Sum256([]byte(c.nameAndService())))
	own, other := "bare", "folder"
	if c.Folder != "" {
		own, other = other, own
	}
	socket, err := net.Listen("unix", stem+own+rand.Text())
	if sockets, _ := os.ReadFile("/proc/net/unix"); err == nil && strings.Contains(string(sockets), stem+other) {
		return nil, errors.Join(errNotAlone, socket.Close())
	}
	return socket, err
}

func (c Config) nameAndService() string {
	return fmt.Sprint(c.Run, slices.Sorted(slices.Values(c.Service.Addresses())))
}
