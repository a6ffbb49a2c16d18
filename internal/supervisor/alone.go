package supervisor

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// beAlone keeps a second supervisor of this run from starting on this machine while the file is open in any process.
// Its job would train in the same folder. The keeper of one that was killed has Grace to end its job.
func (c Config) beAlone(ctx context.Context) (*os.File, error) {
	run := fmt.Sprint(c.Run, slices.Sorted(slices.Values(c.Service.Addresses())))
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
		} else if time.Since(began) > c.Grace+2*retryPause || !sleep(ctx, pollPeriod) {
			return nil, errors.New("another supervisor of this run, or its job, is running on this machine; end that first")
		}
	}
}

// resolved follows the links in as much of an absolute path as exists.
func resolved(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil || path == filepath.Dir(path) {
		return target
	}
	return filepath.Join(resolved(filepath.Dir(path)), filepath.Base(path))
}
