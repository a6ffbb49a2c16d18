package embedded

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/replayaudit/replayaudit/internal/notes"
)

// backlog is the evidence that was in the spools when the service started. Any record may withdraw a
// checkpoint, so the service answers nobody until the judge has had each, however long that takes.
type backlog struct {
	mu   sync.Mutex
	held map[string]bool // by path: whether the judge has it, and cannot settle it yet
	// unlisted has the folders that could not be listed, and so may hold records.
	unlisted map[string]bool
}

// subfoldersIn gives, for each kind of folder on the way to an outbox, where to go on within each of its entries.
var subfoldersIn = map[string][]string{"spools": {"outbox", "overflow"}, "overflow": {"outbox"}}

func listBacklog(dir string) *backlog {
	b := &backlog{held: map[string]bool{}, unlisted: map[string]bool{}}
	b.list(filepath.Join(dir, "spools"))
	return b
}

// list adds the records in a folder of the spools, and in those below it.
func (b *backlog) list(folder string) {
	subfolders := subfoldersIn[filepath.Base(folder)]
	entries, err := os.ReadDir(folder)
	if delete(b.unlisted, folder); err != nil && !notes.IsAbsent(err) {
		b.unlisted[folder] = true
		return
	}
	for _, entry := range entries {
		path := filepath.Join(folder, entry.Name())
		if subfolders == nil && filepath.Ext(path) == ".ev" {
			b.held[path] = false
		}
		for _, name := range subfolders {
			b.list(filepath.Join(path, name))
		}
	}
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
	for folder := range maps.Clone(b.unlisted) {
		b.list(folder)
	}
	unread = slices.Collect(maps.Keys(b.unlisted))
	for path, isHeld := range b.held {
		if info, err := os.Lstat(path); notes.IsAbsent(err) || err == nil && !info.Mode().IsRegular() {
			delete(b.held, path)
		} else if isHeld {
			held++
		} else {
			unread = append(unread, path)
		}
	}
	return unread, held
}
