package storage

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// ErrLocked says that another holds a lock.
var ErrLocked = errors.New("it is locked")

// Lock spares work, and no answer may rest on it: a file system may have no locks, and on a store one runs out while
// its holder is paused or cut off.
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

// TryLock takes the lock of a file within a folder, or returns ErrLocked. A file system creates that file, in a folder
// that must exist. A store has leases under FOLDER/locks instead.
func TryLock(folder, name string, shared bool) (*Lock, error) {
	return backendOf(folder).lock(folder, name, shared)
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
		case <-time.After(PollPeriod(folder) + mathrand.N(PollPeriod(folder))): // Two that ask at once may both give way.
		}
	}
}

// PollPeriod is how often to look at a folder for news.
func PollPeriod(folder string) time.Duration {
	if OnStore(folder) {
		return 500 * time.Millisecond
	}
	return 100 * time.Millisecond
}

const (
	// A lease is written again each renewPeriod, and counts for leaseLife after that, by the store's own clock.
	renewPeriod = 5 * time.Second
	leaseLife   = 30 * time.Second
)

// lock writes its own lease before it lists the others. So of two that ask at once, at least one sees the other.
func (s store) lock(folder, name string, shared bool) (*Lock, error) {
	leases, own := Join(folder, "locks", name), fmt.Sprintf("%s-shared-%t", rand.Text(), shared)
	renew := func() error { return s.writeFile(Join(leases, own), nil) }
	err := renew()
	if err == nil {
		err = s.checkLeases(leases, own)
	}
	if err != nil {
		_ = s.remove(Join(leases, own)) // If it stays, it runs out.
		return nil, err
	}
	end, ended := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		for {
			select {
			case <-time.After(renewPeriod):
				_ = renew()
			case <-end:
				_ = s.remove(Join(leases, own))
				return
			}
		}
	}()
	write := func(data []byte) error { return s.writeFile(Join(folder, name), data) }
	return &Lock{write: write, release: func() { close(end); <-ended }}, nil
}

// checkLeases returns ErrLocked if another lease keeps one out. It deletes those that have run out.
func (s store) checkLeases(leases, own string) error {
	all, err := List(leases)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(all, func(each fs.DirEntry) bool { return each.Name() == own })
	if i < 0 {
		return fmt.Errorf("%s: %w: its listing lacks what was just written", leases, ErrStore)
	}
	for _, other := range all {
		switch areShared := strings.HasSuffix(own, "-true") && strings.HasSuffix(other.Name(), "-true"); {
		case all[i].(object).written.Sub(other.(object).written) > leaseLife:
			_ = s.remove(Join(leases, other.Name()))
		case other.Name() != own && !areShared:
			return ErrLocked
		}
	}
	return nil
}
