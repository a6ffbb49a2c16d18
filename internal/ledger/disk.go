package ledger

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"go.uber.org/zap"

	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
	"github.com/replayaudit/replayaudit/internal/version"
)

// A new copy is built in partial, renamed to next once it is whole and synced, and only then takes
// the place of current. A crash at any point leaves the old copy or the new one.
const (
	partialDir  = "partial"
	nextDir     = "next"
	currentDir  = "current" // an etcd data directory, and historyFile
	trashDir    = "trash"
	historyFile = "history"
	formatFile  = "format-%d"
)

type disk struct {
	dir  string
	net  peerNet
	log  *zap.Logger
	lock *etcd.Lock
	// reserve is how many bytes stay free for the appends in flight and for raft's own records.
	reserve atomic.Int64
}

func openDisk(dir string, net peerNet, log *zap.Logger) (*disk, error) {
	d := &disk{dir: dir, net: net, log: log}
	d.reserve.Store(128 << 20)
	err := os.MkdirAll(dir, 0o700)
	if err == nil {
		// The last holder may be a process that is still dying, or a child that it was forking.
		for deadline := time.Now().Add(2 * time.Second); ; time.Sleep(10 * time.Millisecond) {
			d.lock, err = etcd.TryLock(d.path("lock"))
			if !errors.Is(err, etcd.ErrLocked) || time.Now().After(deadline) {
				break
			}
		}
	}
	if errors.Is(err, etcd.ErrLocked) {
		return nil, fmt.Errorf("ledger: a running node is using %s; stop it, or give another --data", dir)
	}
	if err != nil {
		return nil, fmt.Errorf("ledger: cannot use the data directory: %w", err)
	}
	if err := d.checkFormat(); err != nil {
		d.close()
		return nil, err
	}
	if err := d.settle(); err != nil {
		d.close()
		return nil, fmt.Errorf("ledger: cannot tidy the data directory: %w", err)
	}
	return d, nil
}

// checkFormat refuses the disk of a later release, which would otherwise pass for a damaged one and
// be replaced. The format is in the name of an empty file, where no rot can change it.
func (d *disk) checkFormat() error {
	entries, _ := os.ReadDir(d.dir)
	for _, entry := range entries {
		var format uint32
		if _, err := fmt.Sscanf(entry.Name(), formatFile, &format); err == nil && format > version.Ledger {
			return version.Check("the ledger in "+d.dir, format, version.Ledger)
		}
	}
	// A disk that is full or failing is found out later. Without the file it is of format 1.
	_ = os.WriteFile(d.path(fmt.Sprintf(formatFile, version.Ledger)), nil, 0o600)
	return nil
}

func (d *disk) close() { d.lock.Close() }

func (d *disk) path(names ...string) string { return filepath.Join(d.dir, filepath.Join(names...)) }

// checkRoom fails unless the disk can take that many more bytes.
func (d *disk) checkRoom(bytes int64) error {
	var s syscall.Statfs_t
	if err := syscall.Statfs(d.dir, &s); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	if need := bytes + d.reserve.Load(); int64(s.Bavail)*int64(s.Bsize) < need {
		return fmt.Errorf("%w: the disk of %s needs %d MiB free", ErrFull, d.dir, need>>20)
	}
	return nil
}

// found makes this disk's entries, those that raft had not yet committed included, the beginning of
// a new generation. Its log still ends at end: the new copy knows no more than the old one did.
func (d *disk) found(t ticket, r roster, end position) error {
	if info, err := os.Stat(etcd.DatabasePath(d.path(currentDir))); err == nil {
		if err := d.checkRoom(info.Size()); err != nil {
			return err
		}
	}
	_, err := d.replace(t, func(db string) (roster, error) {
		return r, d.seed(db, r, func(add visitor) (position, error) {
			if end == (position{}) {
				return position{Term: seedTerm, Index: 1}, nil
			}
			h, err := d.scan(add)
			if err == nil && h.End != end {
				err = errors.New("the disk changed after it was compared")
			}
			return end, err
		})
	})
	return err
}

// adopt checks another member's database, and makes it ours.
func (d *disk) adopt(t ticket, from io.Reader) (roster, error) {
	return d.replace(t, func(db string) (roster, error) {
		if err := writeFile(db, from); err != nil {
			return roster{}, err
		}
		c := newChains(func(string, Entry) error { return nil })
		if _, err := c.readDatabase(db); err != nil {
			return roster{}, err
		}
		return decodeRoster(c.roster)
	})
}

// replace makes an etcd data directory for t around the database that write provides.
func (d *disk) replace(t ticket, write func(db string) (roster, error)) (r roster, err error) {
	dir := d.path(partialDir)
	defer os.RemoveAll(dir)
	if err := d.settle(); err != nil {
		return r, err
	}
	if err := os.MkdirAll(etcd.Folders(dir)[0], 0o700); err != nil {
		return r, err
	}
	if r, err = write(etcd.DatabasePath(dir)); err != nil {
		return r, err
	}
	if err := survive(func() error { return d.writeLog(dir, t, r) }); err != nil {
		return r, err
	}
	err = errors.Join(
		os.WriteFile(filepath.Join(dir, historyFile), []byte(r.History), 0o600),
		syncPaths(filepath.Join(dir, historyFile)), syncPaths(etcd.Folders(dir)...))
	if err == nil {
		err = d.rename(partialDir, nextDir)
	}
	if err == nil {
		err = d.settle()
	}
	return r, err
}

func (d *disk) writeLog(dir string, t ticket, r roster) error {
	members, err := etcd.WriteLog(d.log, dir, uint64(t), r.ClusterID, r.firstTerm())
	if err == nil && len(r.Seats) > 0 && !slices.Contains(members, uint64(t)) {
		return errors.New("this node has no seat in the copy")
	}
	return err
}

// settle finishes a replacement. The new copy contains all that was acknowledged in its own history;
// a copy of any other history may be the last of its kind, and is set aside.
func (d *disk) settle() error {
	if err := errors.Join(os.RemoveAll(d.path(partialDir)), os.RemoveAll(d.path(trashDir))); err != nil {
		return err
	}
	next, err := os.ReadFile(d.path(nextDir, historyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return os.RemoveAll(d.path(nextDir))
	} else if err != nil {
		return err
	}
	old := trashDir
	if current, _ := os.ReadFile(d.path(currentDir, historyFile)); string(current) != string(next) {
		old = "aside-" + time.Now().UTC().Format("20060102-150405.000")
	}
	if err := d.rename(currentDir, old); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.rename(nextDir, currentDir); err != nil {
		return err
	}
	return os.RemoveAll(d.path(trashDir))
}

func (d *disk) rename(from, to string) error {
	if err := os.Rename(d.path(from), d.path(to)); err != nil {
		return err
	}
	// The directories above may be as new as this one, and a power cut would take it with them.
	parent := filepath.Dir(d.path())
	syncPaths(parent, filepath.Dir(parent)) // they need not be ours to open
	return syncPaths(d.dir)
}

func writeFile(path string, from io.Reader) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(f, from)
	return errors.Join(err, f.Sync(), f.Close())
}

func syncPaths(paths ...string) error {
	for _, path := range paths {
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(f.Sync(), f.Close()); err != nil {
			return err
		}
	}
	return nil
}
