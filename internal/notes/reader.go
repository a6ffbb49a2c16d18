package notes

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// IsAbsent reports whether an error shows that nothing is at a path. Any other error leaves that unknown.
func IsAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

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
			folder, _ := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY, 0) // The read that follows says what is wrong.
			folder.Close()
		}
		r.opened[path], path = true, filepath.Join(path, name)
	}
	return path
}

func (r *reader) found(err error) bool {
	if !IsAbsent(err) {
		r.err = cmp.Or(r.err, err)
	}
	return err == nil
}

func (r *reader) exists(path ...string) bool {
	_, err := os.Stat(r.path(path))
	return r.found(err)
}

func (r *reader) read(path ...string) []byte {
	data, err := readUpTo(maxFileBytes, r.path(path))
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
	folder, err := os.OpenFile(r.path(path), os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if errors.Is(err, syscall.ENOTDIR) && r.exists(path...) { // A file is in its place, so no note could be written.
		r.err = cmp.Or(r.err, err)
	}
	if !r.found(err) {
		return
	}
	defer folder.Close()
	for err == nil {
		var names []string
		names, err = folder.Readdirnames(1024)
		for _, name := range names {
			if !more(name) {
				return
			}
		}
	}
	if !errors.Is(err, io.EOF) {
		r.found(err)
	}
}

// readUpTo is safe with a path that a host chose, which may lead to a pipe or a device.
func readUpTo(limitBytes int64, name string) ([]byte, error) {
	if info, err := os.Stat(name); err != nil || !info.Mode().IsRegular() {
		return nil, cmp.Or(err, errors.New(name+" is no file"))
	}
	file, err := os.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, limitBytes))
}
