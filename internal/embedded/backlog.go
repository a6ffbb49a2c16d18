package embedded

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/replayaudit/replayaudit/internal/storage"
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
	if delete(b.unlisted, folder); err != nil && !storage.IsAbsent(err) {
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

// heldNames returns a function that reports whether the judge has had the record with a file name.
func (b *backlog) heldNames() func(string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	names := map[string]bool{}
	for path, isHeld := range b.held {
		names[filepath.Base(path)] = isHeld
	}
	return func(name string) bool { return names[name] }
}

// linkSecondSpools lets the agents find each second spool, though the workers' links lead to where the folder was
// before a move. It leaves them alone if they may hold a shared service's evidence.
func linkSecondSpools(folder string) {
	if _, err := os.Stat(filepath.Join(folder, "launches", "shared-service")); !storage.IsAbsent(err) {
		return
	}
	links, _ := filepath.Glob(filepath.Join(escaped(dirOf(folder)), "spools", "*", "overflow", "*"))
	outboxes, _ := filepath.Glob(filepath.Join(escaped(folder), "spools", "*", "outbox"))
	for _, outbox := range outboxes {
		second, _ := filepath.Abs(filepath.Dir(outbox))
		wanted, _ := os.Stat(second)
		if slices.ContainsFunc(links, func(link string) bool { found, _ := os.Stat(link); return os.SameFile(found, wanted) }) {
			continue
		}
		// If this fails, the runs that began from this one stay in doubt.
		spool := filepath.Join(dirOf(folder), "spools", filepath.Base(second))
		link := filepath.Join(spool, "overflow", "moved")
		_ = os.Remove(link)
		_ = errors.Join(os.MkdirAll(filepath.Join(spool, "outbox"), 0o770), os.MkdirAll(filepath.Dir(link), 0o770), os.Symlink(second, link))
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
		if info, err := os.Lstat(path); storage.IsAbsent(err) || err == nil && !info.Mode().IsRegular() {
			delete(b.held, path)
		} else if isHeld {
			held++
		} else {
			unread = append(unread, path)
		}
	}
	return unread, held
}
