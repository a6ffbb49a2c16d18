package storage

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

// ErrLocked says that another holds a lock.
var ErrLocked = errors.New("it is locked")

// Lock spares work, and no answer may rest on it: a file system may have no locks.
type Lock struct {
	// Files hold the lock too, in any process that inherits them.
	Files []*os.File
	// Unsupported says that the storage has no locks, so nobody is kept out.
	Unsupported bool

	write   func([]byte) error
	release func()
	once    sync.Once
}

// Unlock may be called more than once.
func (l *Lock) Unlock() { l.once.Do(l.release) }

// Write gives the locked file its contents. Nobody sees it empty if it had the same before.
func (l *Lock) Write(data []byte) error { return l.write(data) }

// TryLock takes the lock of a file within a folder that exists, or returns ErrLocked. It creates that file.
func TryLock(folder, name string, shared bool) (*Lock, error) {
	file, err := os.OpenFile(filepath.Join(folder, name), os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return nil, err
	}
	how := syscall.LOCK_EX
	if shared {
		how = syscall.LOCK_SH
	}
	if err = syscall.Flock(int(file.Fd()), how|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		file.Close()
		return nil, ErrLocked
	}
	write := func(data []byte) error {
		_, err := file.WriteAt(data, 0)
		return cmp.Or(err, file.Truncate(int64(len(data))))
	}
	return &Lock{Files: []*os.File{file}, Unsupported: err != nil, write: write, release: func() { file.Close() }}, nil
}

// AwaitLock is TryLock, but it waits. It calls waiting once if it has to.
func AwaitLock(ctx context.Context, folder, name string, shared bool, waiting func()) (*Lock, error) {
	for waiting = sync.OnceFunc(waiting); ; {
		if lock, err := TryLock(folder, name, shared); !errors.Is(err, ErrLocked) {
			return lock, err
		}
		waiting()
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(PollPeriod):
		}
	}
}

// PollPeriod is how often to look at a folder for news.
const PollPeriod = 100 * time.Millisecond
