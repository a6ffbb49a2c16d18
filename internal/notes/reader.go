package notes

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/replayaudit/replayaudit/internal/storage"
)

// reader reads within a run's folder, or within none if that is "". What is absent reads as empty. So does what cannot be
// read, but that also sets err, and then nothing that was read may be relied on.
type reader struct {
	folder string
	err    error
	opened map[string]bool
}

// path also opens the folders on the way, once each. Until then NFS may go on saying that a new note is absent.
func (r *reader) path(names []string) string {
	path := r.folder
	if path == "" {
		return ""
	} else if r.opened == nil {
		r.opened = map[string]bool{}
	}
	for _, name := range names {
		if !r.opened[path] {
			storage.Refresh(path)
		}
		r.opened[path], path = true, filepath.Join(path, name)
	}
	return path
}

func (r *reader) found(err error) bool {
	if !storage.IsAbsent(err) {
		r.err = cmp.Or(r.err, err)
	}
	return err == nil
}

func (r *reader) exists(path ...string) bool {
	_, err := os.Stat(r.path(path))
	return r.found(err)
}

func (r *reader) read(path ...string) []byte {
	data, err := storage.ReadRange(r.path(path), 0, maxFileBytes)
	r.found(err)
	return data
}

func (r *reader) list(path ...string) (names []string) {
	r.visit(path, func(name string) bool {
		names = append(names, name)
		return len(names) < maxNames
	})
	if slices.Sort(names); len(names) == maxNames {
		r.found(errors.New(r.path(path) + " has too many files"))
	}
	return names
}

// visit calls more with each name in a folder, until that returns false.
func (r *reader) visit(path []string, more func(name string) bool) {
	err := storage.Visit(r.path(path), func(entry fs.DirEntry) bool { return more(entry.Name()) })
	if errors.Is(err, syscall.ENOTDIR) && r.exists(path...) { // A file is in its place, so no note could be written.
		r.err = cmp.Or(r.err, err)
	}
	r.found(err)
}
