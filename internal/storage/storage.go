// Package storage is the one way to a run's folder and its checkpoints, which are on a file system or at an s3:// URL.
// Packages os and path/filepath would take the URL for a local folder named "s3:".
//
// An error is of one of three kinds. IsAbsent shows that nothing is there. ErrStore says that a store did not answer the
// question, and must never be read as absence. Any other is a file system's own.
//
// A store has no rename or link, and a folder there exists only while it holds an object.
package storage

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"
)

// backend is one kind of storage. Each method is as the function of its name.
type backend interface {
	stat(name string, followLink bool) (fs.FileInfo, error)
	open(name string, offset int64, followLink bool) (io.ReadCloser, fs.FileInfo, error)
	visit(folder string, more func(fs.DirEntry) bool) error
	survey(folder string) (Survey, error)
	refresh(folder string)

	mkdirAll(folder string) error
	writeFile(name string, data []byte) error
	replace(name, draft string, data []byte) error
	writeWithin(folder, name string, data []byte) error
	markWithin(folder, name string) error
	moveNote(from, to string) error
	remove(name string) error
	removeAll(name string) error
	lock(folder, name string, shared bool) (*Lock, error)
}

func backendOf(name string) backend {
	if OnStore(name) {
		return store{}
	}
	return fileSystem{}
}

// ErrStore is in every error of a store's, unless that shows absence.
var ErrStore = errors.New("the store failed")

// ErrNoFile says that what was to be read is a folder, a link, a pipe or a device.
var ErrNoFile = errors.New("is not a plain file")

// IsAbsent reports whether an error shows that nothing has a name. Any other error leaves that unknown.
func IsAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// Failure returns the first of some errors that is an ErrStore, or nil. It is for callers that take a file system's
// errors to mean that a folder is not for this machine to see.
func Failure(errs ...error) error {
	for _, err := range errs {
		if errors.Is(err, ErrStore) {
			return err
		}
	}
	return nil
}

// Stat describes a file or a folder.
func Stat(name string) (fs.FileInfo, error) { return backendOf(name).stat(name, true) }

// Lstat is like Stat, but follows no link.
func Lstat(name string) (fs.FileInfo, error) { return backendOf(name).stat(name, false) }

// Stamp changes whenever a file is written or replaced. A writer can put back a file's modification time, but not this.
type Stamp struct {
	inode uint64
	tag   string
	// ChangedNs is the time of a file's last change. An object has none, as its tag goes by its contents.
	ChangedNs int64
}

// StampOf takes what this package has said of a file.
func StampOf(info fs.FileInfo) Stamp {
	if o, is := info.(object); is {
		return Stamp{tag: o.tag}
	}
	st := info.Sys().(*syscall.Stat_t)
	return Stamp{inode: st.Ino, ChangedNs: st.Ctim.Nano()}
}

// Open opens a plain file. It is safe with a name that a host chose, which may lead to a pipe or a device.
func Open(name string) (io.ReadCloser, fs.FileInfo, error) {
	return backendOf(name).open(name, 0, true)
}

// OpenNoFollow is like Open, but follows no link.
func OpenNoFollow(name string) (io.ReadCloser, fs.FileInfo, error) {
	return backendOf(name).open(name, 0, false)
}

// ReadRange returns at most limit bytes of a plain file. The offset must be 0, or within the file.
func ReadRange(name string, offset, limit int64) ([]byte, error) {
	file, _, err := backendOf(name).open(name, offset, true)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, limit))
}

// maxSmallBytes is far above any note that a job writes.
const maxSmallBytes = 1 << 30

// ReadFile returns all of a small file.
func ReadFile(name string) ([]byte, error) { return ReadRange(name, 0, maxSmallBytes) }

// Visit calls more with each entry of a folder, in no order, until that returns false.
func Visit(folder string, more func(fs.DirEntry) bool) error {
	return backendOf(folder).visit(folder, more)
}

// List returns a folder's entries, sorted by name. One that does not exist has none.
func List(folder string) (entries []fs.DirEntry, err error) {
	err = Visit(folder, func(entry fs.DirEntry) bool {
		entries = append(entries, entry)
		return true
	})
	if slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name(), b.Name()) }); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return entries, err
}

// Survey describes the files beneath a folder, by their names from there.
type Survey func(name string, followLink bool) (fs.FileInfo, error)

// SurveyOf is for a caller that asks about many files. A store lists them now, a thousand to a request.
func SurveyOf(folder string) (Survey, error) { return backendOf(folder).survey(folder) }

// Refresh makes a folder's newest entries visible. Until then NFS may go on saying that they are absent.
func Refresh(folder string) { backendOf(folder).refresh(folder) }

// MkdirAll makes a folder, where the storage has such a thing.
func MkdirAll(folder string) error { return backendOf(folder).mkdirAll(folder) }

// WriteFile writes a file, and makes the folders above it. On a file system a reader may see a part.
func WriteFile(name string, data []byte) error {
	return cmp.Or(MkdirAll(Dir(name)), backendOf(name).writeFile(name, data))
}

// Replace writes a file in a folder that exists, so that no reader sees a part. A file system has it at draft meanwhile.
func Replace(name, draft string, data []byte) error {
	return backendOf(name).replace(name, draft, data)
}

// WriteWithin writes a file durably, and follows no link out of a folder that a host controls.
func WriteWithin(folder, name string, data []byte) error {
	return backendOf(folder).writeWithin(folder, name, data)
}

// MarkWithin is like WriteWithin for an empty file, which may exist already. Any user may touch it.
func MarkWithin(folder, name string) error { return backendOf(folder).markWithin(folder, name) }

// MoveNote moves an empty file within one storage, and makes the folders above it. It is always in one place or both.
func MoveNote(from, to string) error {
	return cmp.Or(MkdirAll(Dir(to)), backendOf(from).moveNote(from, to))
}

// Remove deletes a file, if there is one.
func Remove(name string) error { return backendOf(name).remove(name) }

// RemoveAll deletes a file, or a folder with all that it holds, if there is one.
func RemoveAll(name string) error { return backendOf(name).removeAll(name) }
