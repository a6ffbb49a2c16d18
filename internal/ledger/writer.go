package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
)

// The lock on a node's directory may hold only on one machine, and stops no person. etcd would go on in files that
// have been deleted, so a node looks for its files after each read or write, before anybody hears of the result.

// errReplaced is final. To start again could take the files from their new writer, or begin an empty ledger.
var errReplaced = etcd.ErrReplaced

// errAway lasts until the files are back. If every node went on without them, they would begin an empty ledger.
var errAway = errors.New("its files cannot be found; put them back, or restart it to copy the ledger from the other nodes")

// confirm returns an error unless what member m has read or written so far will be found by the next start.
func (l *Ledger) confirm(m *member) error {
	err := m.files.Check()
	if errors.Is(err, errReplaced) {
		return m.fail(err)
	}
	if err = cmp.Or(err, l.disk.checkLease()); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return nil
}

// leaveWithoutFiles stops a member whose files are gone, so that another can lead. A node on its own waits for them.
func (l *Ledger) leaveWithoutFiles(m *member) {
	if err := m.files.loss(); errors.Is(err, errReplaced) {
		m.fail(err)
	} else if err != nil && l.cfg.PeerListen != "" {
		m.fail(fmt.Errorf("%w (%w)", errAway, errors.Unwrap(err)))
	}
}

// openFiles are those that a member writes to. They stay open here too, so that a check needs no new descriptor.
type openFiles struct {
	dir string

	mu       sync.Mutex
	log      *etcd.LogEnd
	database *os.File
	commits  uint64   // of that database; an older copy that is written over it has fewer
	expected []string // the leader's databases, which are to take its place
	replaced bool     // stays set, since etcd's next commits would hide an older copy
}

func noteOpenFiles(dir string) (f *openFiles, err error) {
	f = &openFiles{dir: dir}
	if f.log, err = etcd.OpenLogEnd(dir); err != nil {
		return nil, err
	}
	if f.database, err = os.Open(etcd.DatabasePath(dir)); err != nil {
		f.log.Close()
		return nil, err
	}
	return f, nil
}

func (f *openFiles) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.log.Close()
	f.database.Close()
}

// Expect implements etcd.Files.
func (f *openFiles) Expect(path string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !isGone(path) {
		f.expected = append(f.expected, path)
	}
}

func isGone(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// Logged implements etcd.Files. Check meets any other error again.
func (f *openFiles) Logged() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.replaced = f.replaced || errors.Is(f.log.Follow(), errReplaced)
}

// Check returns nil if they are still in their places.
func (f *openFiles) Check() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	log, database := f.log.Check(), f.checkDatabase()
	if f.replaced = f.replaced || errors.Is(errors.Join(log, database), errReplaced); f.replaced {
		return errReplaced
	} else if err := cmp.Or(log, database); err != nil { // Their storage may only be away.
		return fmt.Errorf("its files cannot be found: %w", err)
	}
	return nil
}

func (f *openFiles) checkDatabase() error {
	misplaced := etcd.CheckInPlace(f.database) // First, as etcd may rename the leader's at any moment.
	if waiting := slices.DeleteFunc(slices.Clone(f.expected), isGone); len(waiting) < len(f.expected) {
		received, err := os.Open(f.database.Name())
		if err != nil {
			return err
		}
		f.database.Close()
		f.database, f.commits, f.expected = received, 0, waiting
	} else if misplaced != nil {
		return misplaced
	}
	commits, err := etcd.LastCommit(f.database)
	if commits != 0 && commits < f.commits {
		return errReplaced
	}
	f.commits = max(f.commits, commits)
	return err
}

// loss is Check, without the errors that say nothing of the files.
func (f *openFiles) loss() error {
	if err := f.Check(); !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
		return err
	}
	return nil
}

// await returns nil once they are back, unless others take their places or ctx ends.
func (f *openFiles) await(ctx context.Context) error {
	for ; ctx.Err() == nil; sleep(ctx, runningPoll) {
		if err := f.Check(); err == nil || errors.Is(err, errReplaced) {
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
