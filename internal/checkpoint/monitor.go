package checkpoint

import (
	"context"
	"errors"
	"fmt"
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
	// ErrHashing is an ErrUnfinished for files that may have changed since anyone hashed them.
	ErrHashing = fmt.Errorf("%w, as they may have changed", ErrUnfinished)
)

const (
	// A result is reused for statRestFactor times as long as the stat calls took. So a small checkpoint is
	// checked in nearly every sweep, and a huge one cannot keep the file system busy.
	statRestFactor = 10
	maxStatRest    = time.Minute
	// SlowAfter is how long anyone waits for one look.
	SlowAfter = 300 * time.Millisecond
	// Silent corruption changes no metadata, so contents are hashed again now and then, using at most 1/200
	// of the time, and of the file system's bandwidth no more than rehashBytesPerS.
	hashRestFactor  = 200
	rehashBytesPerS = 4 << 20
	minHashRest     = 2 * time.Second
	// A store charges for what is read, and checks its own copies.
	minHashRestOnStore = time.Hour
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
	lastTook   time.Duration
	listed     listedPass

	mu         sync.Mutex
	looking    chan struct{} // closed when the look in progress ends; nil if there is none
	lookBegan  time.Time
	hashing    bool    // the look in progress has found stamps that were never hashed
	hashingOf  []stamp // those stamps
	overtaken  bool    // the files no longer have them
	redoing    bool    // the look in progress has begun anew for that reason
	result     error
	validUntil time.Time
	hashed     hashResult
	rehashing  bool
}

type hashResult struct {
	stamps []stamp // nil unless they can vouch for the contents
	err    error
	due    time.Time
}

// NewMonitor returns a monitor of c. It touches no file until the first Check.
func NewMonitor(c *pb.Checkpoint) *Monitor { return &Monitor{checkpoint: c, result: ErrUnfinished} }

// NewLazyMonitor returns a monitor of the checkpoint at path. It calls list to get the checkpoint's files
// only if the path exists, which for most old checkpoints it does not.
func NewLazyMonitor(path string, list func() (*pb.Checkpoint, error)) *Monitor {
	return &Monitor{checkpoint: &pb.Checkpoint{Path: path}, list: list, result: ErrUnfinished}
}

// Last returns the result of the last look that ended, or ErrUnfinished if none has. It touches no file.
func (m *Monitor) Last() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.result
}

// IsSlowToHash reports whether a slow look is hashing files. again says that they were hashed before, and have been
// touched since.
func (m *Monitor) IsSlowToHash() (is, again bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	again = m.hashed.stamps != nil || m.overtaken || m.redoing
	return m.hashing && time.Since(m.lookBegan) > SlowAfter*9/10, again // Before any wait for it ends.
}

// NoticeWrites keeps a hashing in progress from vouching for files that have been touched since it began.
// It blocks while the file system hangs.
func (m *Monitor) NoticeWrites() {
	m.mu.Lock()
	hashing, before := m.hashing, m.hashingOf
	m.mu.Unlock()
	if !hashing {
		return
	}
	stamps, err := statFiles(m.checkpoint, &listedPass{})
	m.mu.Lock()
	defer m.mu.Unlock()
	if !errors.Is(err, ErrUnseen) && m.hashing && slices.Equal(before, m.hashingOf) && !slices.Equal(before, stamps) {
		m.overtaken = true
	}
}

// IsSlow reports whether a look has been going on for longer than SlowAfter.
func (m *Monitor) IsSlow() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.looking != nil && time.Since(m.lookBegan) > SlowAfter
}

// Expire has the next Check look again, however slow the last looks were.
func (m *Monitor) Expire() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.validUntil = time.Time{}
}

// Check returns nil if the checkpoint is usable, ErrUnseen, ErrUnfinished, or what is wrong with it.
// It returns when ctx ends, even if the file system hangs.
func (m *Monitor) Check(ctx context.Context) error {
	m.mu.Lock()
	if time.Now().Before(m.validUntil) {
		defer m.mu.Unlock()
		return m.result
	}
	if m.looking == nil {
		m.looking, m.lookBegan = make(chan struct{}), time.Now()
		go m.look(m.hashed)
	}
	looking := m.looking
	m.mu.Unlock()

	select {
	case <-looking:
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.result
	case <-ctx.Done():
		return ErrUnfinished
	}
}

// look runs one check in the background, given the last hashing, and publishes the result.
func (m *Monitor) look(hashed hashResult) {
	start := time.Now()
	stamps, err := m.stat()
	took := time.Since(start)
	rest := min(statRestFactor*min(took, m.lastTook), maxStatRest) // One slow look may have been a stall.
	m.lastTook = took
	changed := err == nil && !slices.Equal(stamps, hashed.stamps)
	if changed {
		m.mu.Lock()
		m.hashing, m.hashingOf = true, stamps
		m.mu.Unlock()
		hashed = m.hash(stamps)
	}
	if m.seen = m.seen || !errors.Is(err, ErrUnseen); m.seen && errors.Is(err, errNoFolder) {
		err = ErrVanished
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	if m.redoing, m.overtaken = m.overtaken && hashed.err == nil, false; m.redoing {
		go m.look(hashResult{})
		return
	}
	if m.hashing = false; changed {
		m.hashed = hashed
	}
	if err == nil {
		err = m.hashed.err
		if !m.rehashing && time.Now().After(m.hashed.due) {
			m.rehashing = true
			go m.rehash(stamps)
		}
	}
	m.result, m.validUntil = err, start.Add(rest)
	close(m.looking)
	m.looking = nil
}

func (m *Monitor) stat() ([]stamp, error) {
	if m.list != nil {
		if err := Find(m.checkpoint.Path); err != nil {
			return nil, err
		}
		listed, err := m.list()
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrUnfinished, err)
		}
		m.checkpoint, m.list = listed, nil
	}
	return statFiles(m.checkpoint, &m.listed)
}

// rehash looks for silent corruption. Check does not wait for it, since nothing suggests that the files have
// changed.
func (m *Monitor) rehash(stamps []stamp) {
	hashed := m.hash(stamps)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.rehashing = false; slices.Equal(stamps, m.hashed.stamps) { // Otherwise a look has hashed newer files.
		m.hashed = hashed
	}
}

func (m *Monitor) hash(stamps []stamp) hashResult {
	start := time.Now()
	err := hashFiles(m.checkpoint)
	rest := max(hashRestFactor*time.Since(start), minHashRest)
	if size := totalBytes(m.checkpoint); size <= MaxHashedBytes {
		rest = max(rest, time.Duration(size/rehashBytesPerS)*time.Second)
	}
	if storage.OnStore(m.checkpoint.Path) && err == nil {
		rest = max(rest, minHashRestOnStore)
	}
	if slices.ContainsFunc(stamps, func(s stamp) bool { return start.Sub(time.Unix(0, s.changedNs)).Abs() < clockTick }) {
		stamps = nil
	}
	return hashResult{stamps: stamps, err: err, due: time.Now().Add(rest)}
}

// Find returns nil if there is anything at a checkpoint's path, and otherwise ErrGone or an ErrUnseen.
func Find(path string) error {
	if _, err := storage.Stat(path); err != nil {
		return explain(&pb.Checkpoint{Path: path}, "its folder", err)
	}
	return nil
}
