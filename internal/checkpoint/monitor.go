package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

var (
	// ErrUnseen means that this machine cannot see the run's folder or cannot read a file, so it cannot tell.
	ErrUnseen   = errors.New("its files cannot be read here")
	errNoFolder = fmt.Errorf("%w: the run's folder is not there", ErrUnseen)
	// ErrVanished is an ErrUnseen from a monitor that did see the folder before. It was deleted, or its storage is away.
	ErrVanished = fmt.Errorf("%w any more", errNoFolder)
	// ErrGone means that the whole checkpoint was deleted, as retention does.
	ErrGone = errors.New("its folder is missing")
	// ErrUnfinished means that the check goes on in the background. Ask again.
	ErrUnfinished = errors.New("its files are still being checked")
)

const (
	// A result is reused for statRestFactor times as long as the stat calls took. So a small checkpoint is
	// checked for nearly every answer, and a huge one cannot keep the file system busy.
	statRestFactor = 10
	maxStatRest    = time.Second
	// Silent corruption changes no metadata, so contents are hashed again now and then, using at most 1/200
	// of the time, and of the file system's bandwidth no more than rehashBytesPerS.
	hashRestFactor  = 200
	rehashBytesPerS = 4 << 20
	minHashRest     = 2 * time.Second
	// Change times come from a coarse clock: a write this soon after another may not move them.
	clockTick = 20 * time.Millisecond
)

// Monitor checks one checkpoint repeatedly, at little cost while its files do not change. It is safe for
// concurrent use.
type Monitor struct {
	// These belong to the look in progress. Until list has been called, checkpoint has only its path.
	checkpoint *pb.Checkpoint
	list       func() (*pb.Checkpoint, error)
	seen       bool // the folder has been visible

	mu         sync.Mutex
	looking    chan struct{} // closed when the look in progress ends; nil if there is none
	result     error
	validUntil time.Time
	hashed     hashResult
	rehashing  bool
	// unread says that the result came too late for the call that asked for it.
	unread bool
}

type hashResult struct {
	stamps []storage.Stamp // nil unless they can vouch for the contents
	err    error
	due    time.Time
}

// NewMonitor returns a monitor of c. It touches no file until the first Check.
func NewMonitor(c *pb.Checkpoint) *Monitor { return &Monitor{checkpoint: c} }

// NewLazyMonitor returns a monitor of the checkpoint at path. It calls list to get the checkpoint's files
// only if the path exists, which for most old checkpoints it does not.
func NewLazyMonitor(path string, list func() (*pb.Checkpoint, error)) *Monitor {
	return &Monitor{checkpoint: &pb.Checkpoint{Path: path}, list: list}
}

// Check returns nil if the checkpoint is usable, ErrUnseen, ErrUnfinished, or what is wrong with it.
// It returns when ctx ends, even if the file system hangs. The next call then gets that look's result, however long it took.
func (m *Monitor) Check(ctx context.Context) error {
	m.mu.Lock()
	if m.unread || time.Now().Before(m.validUntil) {
		defer m.mu.Unlock()
		m.unread = false
		return m.result
	}
	if m.looking == nil {
		m.looking = make(chan struct{})
		go m.look(m.hashed)
	}
	looking := m.looking
	m.mu.Unlock()

	select {
	case <-looking:
		m.mu.Lock()
		defer m.mu.Unlock()
		m.unread = false
		return m.result
	case <-ctx.Done():
		return ErrUnfinished
	}
}

// CheckNow is Check for a caller that paces and bounds its own calls. It always looks, however long that takes.
func (m *Monitor) CheckNow() error {
	m.mu.Lock()
	m.validUntil, m.unread = time.Time{}, false
	m.mu.Unlock()
	return m.Check(context.Background())
}

// look runs one check in the background, given the last hashing, and publishes the result.
func (m *Monitor) look(hashed hashResult) {
	start := time.Now()
	p, stamps, err := m.stat()
	rest := min(statRestFactor*time.Since(start), maxStatRest)
	changed := err == nil && !slices.Equal(stamps, hashed.stamps)
	if changed {
		hashed = p.hash(stamps)
	}
	if m.seen = m.seen || !errors.Is(err, ErrUnseen); m.seen && errors.Is(err, errNoFolder) {
		err = ErrVanished
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	if changed {
		m.hashed = hashed
	}
	if err == nil {
		err = m.hashed.err
		if !m.rehashing && time.Now().After(m.hashed.due) {
			m.rehashing = true
			go m.rehash(p, stamps)
		}
	}
	m.result, m.validUntil, m.unread = err, start.Add(rest), true
	close(m.looking)
	m.looking = nil
}

func (m *Monitor) stat() (place, []storage.Stamp, error) {
	if m.list != nil {
		if _, err := os.Stat(m.checkpoint.Path); err != nil {
			return place{}, nil, explain(m.checkpoint, "its folder", err)
		}
		listed, err := m.list()
		if err != nil {
			return place{}, nil, fmt.Errorf("%w: %w", ErrUnfinished, err)
		}
		m.checkpoint, m.list = listed, nil
	}
	return statFiles(m.checkpoint, false)
}

// rehash looks for silent corruption. Check does not wait for it, since nothing suggests that the files have
// changed.
func (m *Monitor) rehash(p place, stamps []storage.Stamp) {
	hashed := p.hash(stamps)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hashed, m.rehashing = hashed, false
}

func (p place) hash(stamps []storage.Stamp) hashResult {
	start := time.Now()
	err := p.hashFiles()
	rest := max(hashRestFactor*time.Since(start), minHashRest)
	if size := totalBytes(p.Checkpoint); size <= MaxHashedBytes {
		rest = max(rest, time.Duration(size/rehashBytesPerS)*time.Second)
	}
	if slices.ContainsFunc(stamps, func(s storage.Stamp) bool { return start.Sub(time.Unix(0, s.ChangedNs)).Abs() < clockTick }) {
		stamps = nil
	}
	return hashResult{stamps: stamps, err: err, due: time.Now().Add(rest)}
}
