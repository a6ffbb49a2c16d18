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
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

var errNotAlone = errors.New("another supervisor of this run, or its job, is running on this machine; end that first")

// BeAlone keeps a second supervisor of this run from starting on this machine while the file is open in any process.
// Its job would train in the same folder. The keepers of one that was killed have Grace to end its job, verifiers and replayers.
func (c Config) BeAlone(ctx context.Context) (*os.File, error) {
	run := c.nameAndService()
	if c.Folder != "" {
		run = resolved(c.Folder)
	}
	// A socket without a file leaves nothing behind, however the process ends.
	name := &net.UnixAddr{Name: fmt.Sprintf("@replayaudit-supervise-%x", sha256.Sum256([]byte(run)))}
	for began := time.Now(); ; {
		socket, err := net.ListenUnix("unix", name)
		if err == nil {
			defer socket.Close()
			return socket.File()
		} else if !errors.Is(err, syscall.EADDRINUSE) {
			return nil, err
		} else if time.Since(began) > max(c.Grace, ReplayersGrace)+2*retryPause || !sleep(ctx, pollPeriod) {
			return nil, errNotAlone
		}
	}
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

// resolved follows the links in as much of an absolute path as exists.
func resolved(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil || path == filepath.Dir(path) {
		return target
	}
	return filepath.Join(resolved(filepath.Dir(path)), filepath.Base(path))
}
