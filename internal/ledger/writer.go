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
var errReplaced = errors.New("its files were replaced while it ran; see that nothing else uses its folder, and restart it")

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

// openFiles are those that a member writes to. etcd keeps them open, so no others can get their identities.
type openFiles struct {
	dir string

	mu       sync.Mutex
	log      fs.FileInfo // the newest segment that has been seen
	database fs.FileInfo
	commits  uint64        // of that database; an older copy that is written over it has fewer
	expected []fs.FileInfo // the leader's databases, which may take its place
	replaced bool          // stays set, since etcd's next commits would hide an older copy
}

func noteOpenFiles(dir string) (f *openFiles, err error) {
	f = &openFiles{dir: dir}
	if f.log, err = etcd.NewestSegment(dir); err == nil {
		f.database, f.commits, err = etcd.DescribeDatabase(dir)
	}
	return f, err
}

// Expect implements etcd.Files.
func (f *openFiles) Expect(path string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if received, err := os.Stat(path); err == nil { // Otherwise it will count as a stranger's.
		f.expected = append(f.expected, received)
	}
}

// Check returns nil if they are still in their places.
func (f *openFiles) Check() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.replaced {
		return errReplaced
	}
	now, err := noteOpenFiles(f.dir)
	if err != nil { // Their storage may only be away.
		return fmt.Errorf("its files cannot be found: %w", err)
	}
	if now.log.Name() > f.log.Name() { // etcd has begun another.
		f.log = now.log
	}
	if i := slices.IndexFunc(f.expected, func(e fs.FileInfo) bool { return os.SameFile(e, now.database) }); i >= 0 {
		f.database, f.commits, f.expected = now.database, now.commits, slices.Delete(f.expected, i, i+1)
	}
	if !os.SameFile(now.log, f.log) || !os.SameFile(now.database, f.database) || now.commits != 0 && now.commits < f.commits {
		f.replaced = true
		return errReplaced
	}
	f.commits = max(f.commits, now.commits)
	return nil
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
