package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"

	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
)

// The lock on a node's directory may hold only on one machine, and stops no person. etcd would go on in files that
// have been deleted, so a node looks for its files after each read or write, before anybody hears of the result.

// errReplaced is final. To start again could take the files from their new writer, or begin an empty ledger.
var errReplaced = errors.New("its files were replaced while it ran; see that nothing else uses its folder, and restart it")

// errAway lasts until the files are back. If every node went on without them, they would begin an empty ledger.
var errAway = errors.New("its files cannot be found; put them back, or restart it to copy the ledger from the other nodes")

// confirm returns an error unless what member m has read or written so far will be found by the next start.
func (l *Ledger) confirm(m *member) error {
	err := m.files.check()
	if errors.Is(err, errReplaced) {
		return m.fail(err)
	}
	if err = cmp.Or(err, l.disk.checkLease()); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return nil
}

// leaveWithoutFiles stops a member of a cluster whose files are gone. Raft's own messages do not pass confirm, so
// it would go on leading, or counting towards a majority.
func (l *Ledger) leaveWithoutFiles(m *member) {
	if l.cfg.PeerListen == "" {
		return
	}
	switch err := m.files.check(); {
	case err == nil, errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE): // Those say nothing of the files.
	case errors.Is(err, errReplaced):
		m.fail(err)
	default:
		m.fail(fmt.Errorf("%w (%w)", errAway, errors.Unwrap(err)))
	}
}

// openFiles are those that a member writes to. etcd keeps them open, so no others can get their identities.
type openFiles struct {
	dir string
	// database is nil in a cluster, where a snapshot from the leader may replace it.
	database fs.FileInfo

	mu  sync.Mutex
	log fs.FileInfo // the newest segment that has been seen
}

func noteOpenFiles(dir string, alone bool) (f *openFiles, err error) {
	f = &openFiles{dir: dir}
	if f.log, err = etcd.NewestSegment(dir); err == nil && alone {
		f.database, err = os.Stat(etcd.DatabasePath(dir))
	}
	return f, err
}

// check returns nil if they are still in their places.
func (f *openFiles) check() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	now, err := noteOpenFiles(f.dir, f.database != nil)
	if err != nil { // Their storage may only be away.
		return fmt.Errorf("its files cannot be found: %w", err)
	}
	if now.log.Name() > f.log.Name() { // etcd has begun another.
		f.log = now.log
	}
	if !os.SameFile(now.log, f.log) || f.database != nil && !os.SameFile(now.database, f.database) {
		return errReplaced
	}
	return nil
}

// await returns nil once they are back, unless others take their places or ctx ends.
func (f *openFiles) await(ctx context.Context) error {
	for ; ctx.Err() == nil; sleep(ctx, runningPoll) {
		if err := f.check(); err == nil || errors.Is(err, errReplaced) {
			return err
		}
	}
	return ctx.Err()
}

func (d *disk) checkLease() error {
	if d.lease == nil {
		return nil
	}
	return d.lease()
}
