package embedded

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// One process at a time may run a folder's service. A file lock cannot see to that alone, since on much shared storage
// it holds only within one machine. So that process also holds a lease: a numbered file that it keeps rewriting.
//
// Whoever creates the next number takes over, and deletes the older file before it reads the ledger. The holder looks
// for its file after each write to the ledger, before it acknowledges that. So even if a holder was only paused, its
// successor has all that it acknowledged. Time decides only how soon a successor may try.

const (
	beatEvery = time.Second
	// leaseLasts is how long another machine's lease must be seen to stand still. No two clocks are compared.
	leaseLasts = 15 * time.Second
	freeSuffix = ".free"
)

var errLeaseLost = errors.New("another process has taken over the run's own service")

// holder is the first line of a lease. The second is its beat.
type holder struct {
	Host string `json:"host"`
	// Locks is the same for processes whose locks exclude each other, and empty if that is not known.
	Locks string `json:"locks"`
	Token string `json:"token"`
}

type lease struct {
	dir    string
	number int
	header []byte
}

func (l *lease) path() string { return filepath.Join(l.dir, strconv.Itoa(l.number)) }

// awaitLock returns the locked file of the service in dir, once no other process has it.
func awaitLock(ctx context.Context, dir string) (*os.File, error) {
	for {
		lock, err := tryLock(filepath.Join(dir, "lock"))
		if !errors.Is(err, syscall.EWOULDBLOCK) {
			return lock, err
		}
		if !pause(ctx) {
			return nil, ctx.Err()
		}
	}
}

func tryLock(path string) (*os.File, error) {
	lock, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("its ledger needs storage with file locks, and %s cannot be locked: %w", path, err)
	}
	return lock, nil
}

// holderOf describes this process, which has the lock. That is sure to hold only within one kernel and one mount.
func holderOf(lock *os.File) holder {
	h := holder{Token: rand.Text()}
	h.Host, _ = os.Hostname()
	again, refusal := tryLock(lock.Name())
	if refusal == nil {
		again.Close() // This storage grants every lock.
	}
	boot, unknown := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if info, err := lock.Stat(); cmp.Or(unknown, err) == nil && errors.Is(refusal, syscall.EWOULDBLOCK) {
		h.Locks = fmt.Sprintf("%s/%d", bytes.TrimSpace(boot), info.Sys().(*syscall.Stat_t).Dev)
	}
	return h
}

// awaitLease returns the lease of the service in dir, once its last holder has given it up or is taken for dead.
func awaitLease(ctx context.Context, dir string, me holder, tell func(progress)) (*lease, error) {
	dir = filepath.Join(dir, "leases")
	var seen []byte
	for beat, movedAt, alive := 1, time.Now(), false; ; beat++ {
		number, text, held, err := newestLease(dir)
		if err != nil || !bytes.Equal(text, seen) {
			seen, movedAt, alive = text, time.Now(), seen != nil
		}
		other := holder{Host: "another machine"}
		_ = json.NewDecoder(bytes.NewReader(text)).Decode(&other) // If it is torn, its beat decides.
		// We have the lock that it would hold if it lived.
		dead := me.Locks != "" && other.Locks == me.Locks
		if err == nil && (!held || dead || time.Since(movedAt) > leaseLasts) {
			var taken *lease
			if taken, err = takeLease(dir, number+1, me); err == nil {
				return taken, nil
			}
			movedAt = time.Now()
		}
		switch {
		case err != nil:
			tell(progress{Text: "it cannot take its lease: " + err.Error()})
		case alive && time.Since(movedAt) < 2*beatEvery:
			tell(progress{Text: "it runs on " + other.Host + "; " + askThere})
		default:
			tell(progress{beat, "it last ran on " + other.Host + ", and may still do so"})
		}
		if !pause(ctx) {
			return nil, ctx.Err()
		}
	}
}

// leasesIn returns each lease's number, by its file's name.
func leasesIn(dir string) (map[string]int, error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	numbers := map[string]int{}
	for _, entry := range entries {
		if number, err := strconv.Atoi(strings.TrimSuffix(entry.Name(), freeSuffix)); err == nil {
			numbers[entry.Name()] = number
		}
	}
	return numbers, err
}

func newestLease(dir string) (number int, text []byte, held bool, err error) {
	all, err := leasesIn(dir)
	for _, each := range all {
		number = max(number, each)
	}
	if _, held = all[strconv.Itoa(number)]; held && err == nil {
		text, err = os.ReadFile(filepath.Join(dir, strconv.Itoa(number)))
	}
	return number, text, held, err
}

// takeLease fails if another process was quicker.
func takeLease(dir string, number int, me holder) (*lease, error) {
	header, _ := json.Marshal(me) // Strings cannot fail.
	l := &lease{dir, number, append(header, '\n')}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	file, err := os.OpenFile(l.path(), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	_, err = file.Write(l.header)
	if err = cmp.Or(err, file.Close()); err == nil {
		err = l.endOlder()
	}
	if err != nil {
		os.Remove(l.path())
		return nil, err
	}
	return l, nil
}

func (l *lease) endOlder() error {
	others, err := leasesIn(l.dir)
	delete(others, strconv.Itoa(l.number))
	for _, number := range others {
		if number >= l.number {
			return errLeaseLost
		}
	}
	for name := range others {
		if failure := os.Remove(filepath.Join(l.dir, name)); !errors.Is(failure, fs.ErrNotExist) {
			err = cmp.Or(err, failure)
		}
	}
	return err
}

// check returns nil only if nobody has taken over. It opens the file anew, which makes shared storage ask its server.
func (l *lease) check() error {
	text, err := os.ReadFile(l.path())
	if errors.Is(err, fs.ErrNotExist) || err == nil && !bytes.HasPrefix(text, l.header) {
		return errLeaseLost
	}
	return err
}

// keep beats until ctx ends or the lease is lost, and returns which.
func (l *lease) keep(ctx context.Context) error {
	for beat := 1; ; beat++ {
		select {
		case <-time.After(beatEvery):
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := l.check(); errors.Is(err, errLeaseLost) {
			return err
		}
		// A beat that fails only lets another process take over.
		if file, err := os.OpenFile(l.path(), os.O_WRONLY, 0); err == nil {
			_, _ = file.WriteAt([]byte(strconv.Itoa(beat)), int64(len(l.header)))
			file.Close()
		}
	}
}

// release spares the next holder its wait. The number stays, so that none is used twice.
func (l *lease) release() {
	if l.check() == nil {
		_ = os.Rename(l.path(), filepath.Join(l.dir, strconv.Itoa(l.number+1)+freeSuffix))
	}
}
