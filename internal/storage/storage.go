// Package storage reads and writes runs' folders and checkpoints, whose names and contents hosts choose.
package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// ErrNoFile says that what was to be read is a folder, a link, a pipe or a device.
var ErrNoFile = errors.New("is not a plain file")

// IsAbsent reports whether an error shows that nothing has a name. Any other error leaves that unknown.
func IsAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}

// Stat describes a file or a folder, or without followLink a link.
func Stat(name string, followLink bool) (fs.FileInfo, error) {
	if followLink {
		return os.Stat(name)
	}
	return os.Lstat(name)
}

// Stamp changes whenever a file is written or replaced. A writer can put back a file's modification time, but not this.
type Stamp struct {
	inode     uint64
	ChangedNs int64
}

// StampOf takes what the file system has said of a file.
func StampOf(info fs.FileInfo) Stamp {
	st := info.Sys().(*syscall.Stat_t)
	return Stamp{inode: st.Ino, ChangedNs: st.Ctim.Nano()}
}

// Open opens a plain file. It is safe with a name that a host chose, which may lead to a pipe or a device.
func Open(name string) (io.ReadCloser, fs.FileInfo, error) { return open(name, 0, true) }

// OpenNoFollow is like Open, but follows no link.
func OpenNoFollow(name string) (io.ReadCloser, fs.FileInfo, error) { return open(name, 0, false) }

func open(name string, offset int64, followLink bool) (io.ReadCloser, fs.FileInfo, error) {
	noFile := fmt.Errorf("%s %w", name, ErrNoFile)
	if info, err := Stat(name, followLink); err != nil || !info.Mode().IsRegular() { // To open a device may change it.
		return nil, nil, cmp.Or(err, noFile)
	}
	flags := os.O_RDONLY | syscall.O_NONBLOCK
	if !followLink {
		flags |= syscall.O_NOFOLLOW
	}
	file, err := os.OpenFile(name, flags, 0)
	if err != nil {
		return nil, nil, err
	}
	info, err := file.Stat() // Only this is up to date on NFS.
	if err == nil && offset > 0 {
		_, err = file.Seek(offset, io.SeekStart)
	}
	if err != nil || !info.Mode().IsRegular() {
		file.Close()
		return nil, nil, cmp.Or(err, noFile)
	}
	return file, info, nil
}

// ReadRange returns at most limit bytes of a plain file. The offset must be 0, or within the file.
func ReadRange(name string, offset, limit int64) ([]byte, error) {
	file, _, err := open(name, offset, true)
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

func openFolder(name string) (*os.File, error) {
	return os.OpenFile(name, os.O_RDONLY|syscall.O_DIRECTORY, 0)
}

// Visit calls more with each entry of a folder, in no order, until that returns false.
func Visit(name string, more func(fs.DirEntry) bool) error {
	folder, err := openFolder(name)
	if err != nil {
		return err
	}
	defer folder.Close()
	for err == nil {
		var entries []fs.DirEntry
		entries, err = folder.ReadDir(1024)
		for _, entry := range entries {
			if !more(entry) {
				return nil
			}
		}
	}
	if err == io.EOF {
		return nil
	}
	return err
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

// Refresh makes a folder's newest entries visible. Until then NFS may go on saying that they are absent.
func Refresh(name string) {
	folder, _ := openFolder(name) // The read that follows says what is wrong.
	folder.Close()
}

// MkdirAll makes a folder, and those above it.
func MkdirAll(folder string) error { return os.MkdirAll(folder, 0o777) }

// WriteFile writes a file, and makes the folders above it. A reader may see a part.
func WriteFile(name string, data []byte) error {
	return cmp.Or(MkdirAll(filepath.Dir(name)), os.WriteFile(name, data, 0o666))
}

// Replace writes a file in a folder that exists, so that no reader sees a part. It is at draft meanwhile.
func Replace(name, draft string, data []byte) error {
	if err := os.WriteFile(draft, data, 0o666); err != nil {
		return err
	}
	return os.Rename(draft, name)
}

func openWithin(folder, name string, flags int) (*os.File, error) {
	root, err := os.OpenRoot(folder)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	return root.OpenFile(name, flags|os.O_CREATE|os.O_WRONLY|syscall.O_NONBLOCK, 0o666)
}

// WriteWithin writes a file durably, and follows no link out of a folder that a host controls.
func WriteWithin(folder, name string, data []byte) error {
	file, err := openWithin(folder, name, os.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// MarkWithin is like WriteWithin for an empty file, which may exist already. Any user may touch it.
func MarkWithin(folder, name string) error {
	file, err := openWithin(folder, name, os.O_EXCL)
	if errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	_ = file.Chmod(0o666) // The job touches it, against purges, and may be another user's.
	return file.Close()
}

// MoveNote moves a file, and makes the folders above it.
func MoveNote(from, to string) error { return cmp.Or(MkdirAll(filepath.Dir(to)), os.Rename(from, to)) }

// Remove deletes a file, if there is one.
func Remove(name string) error {
	if err := os.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Resolve follows the links in as much of an absolute name as exists.
func Resolve(name string) string {
	if target, err := filepath.EvalSymlinks(name); err == nil || name == filepath.Dir(name) {
		return target
	}
	return filepath.Join(Resolve(filepath.Dir(name)), filepath.Base(name))
}

// Same reports whether two names are known to lead to one place.
func Same(one, other string) bool {
	a, _ := os.Stat(one)
	b, _ := os.Stat(other)
	return os.SameFile(a, b)
}
