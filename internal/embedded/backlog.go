package embedded

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

// backlog is the evidence that was in the spools when the service started. Any record may withdraw a
// checkpoint, so the service answers nobody until the judge has had each, however long that takes.
type backlog struct {
	mu   sync.Mutex
	held map[string]bool // by path: whether the judge has it, and cannot settle it yet
}

func listBacklog(dir string) *backlog {
	b := &backlog{held: map[string]bool{}}
	for _, spool := range []string{"*", "*/overflow/*"} {
		paths, _ := filepath.Glob(filepath.Join(escaped(dir), "spools", spool, "outbox", "*.ev"))
		for _, path := range paths {
			b.held[path] = false
		}
	}
	return b
}

func (b *backlog) noteHeld(path string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, old := b.held[path]; old {
		b.held[path] = true
	}
}

// look returns the records that the judge has not had yet, and counts those that it holds.
func (b *backlog) look() (unread []string, held int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for path, isHeld := range b.held {
		if info, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) || err == nil && !info.Mode().IsRegular() {
			delete(b.held, path)
		} else if isHeld {
			held++
		} else {
			unread = append(unread, path)
		}
	}
	return unread, held
}
