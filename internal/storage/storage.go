// Package storage reaches a run's folder and its checkpoints, which may be on a file system or at an s3:// URL.
// Use it for those in place of os and path/filepath, which would take the URL for a local folder named "s3:".
// Each function does what its namesake there does. python/replayaudit/store.py is the library's side.
//
// A store has no rename, link or lock, and a folder is only a prefix of its objects' names.
package storage

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

const scheme = "s3://"

// ErrStore is in any error of a store's other than that something does not exist.
var ErrStore = errors.New("the store failed")

// OnStore reports whether a path is an s3:// URL.
func OnStore(name string) bool { return strings.HasPrefix(name, scheme) }

// IsAbs reports whether a path means the same in any working folder.
func IsAbs(name string) bool { return OnStore(name) || filepath.IsAbs(name) }

// Abs returns a clean path for which IsAbs holds.
func Abs(name string) (string, error) {
	if OnStore(name) {
		return Join(name), nil
	}
	return filepath.Abs(name)
}

// Join joins and cleans the parts of a path.
func Join(parts ...string) string {
	if len(parts) > 0 && OnStore(parts[0]) {
		return scheme + path.Join("/", parts[0][len(scheme):], path.Join(parts[1:]...))[1:]
	}
	return filepath.Join(parts...)
}

// Dir returns the folder that holds a path. That of a bucket is the bucket.
func Dir(name string) string {
	if OnStore(name) {
		bucket, key, _ := strings.Cut(name[len(scheme):], "/")
		return Join(scheme+bucket, path.Dir("/"+key))
	}
	return filepath.Dir(name)
}

// Same reports whether two paths lead to one place.
func Same(one, other string) bool {
	if OnStore(one) || OnStore(other) {
		return Join(one) == Join(other)
	}
	a, _ := os.Stat(one)
	b, _ := os.Stat(other)
	return os.SameFile(a, b)
}

// Stat describes a file or a folder.
func Stat(name string) (fs.FileInfo, error) {
	if OnStore(name) {
		return statObject(name)
	}
	return os.Stat(name)
}

// Lstat is like Stat, but follows no link.
func Lstat(name string) (fs.FileInfo, error) {
	if OnStore(name) {
		return statObject(name)
	}
	return os.Lstat(name)
}

// Open opens a file for reading, without blocking on a named pipe. flags are more of open(2)'s.
func Open(name string, flags int) (fs.File, error) {
	if OnStore(name) {
		return openObject(name)
	}
	return os.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK|flags, 0)
}

// ReadFile returns all of a small file.
func ReadFile(name string) ([]byte, error) {
	file, err := Open(name, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// maxNames is far more than a job leaves in one folder.
const maxNames = 1 << 17

// List returns the sorted names in a folder, which need not exist.
func List(folder string) ([]string, error) {
	list := listLocal
	if OnStore(folder) {
		list = listObjects
	}
	names, err := list(folder)
	if slices.Sort(names); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil && len(names) >= maxNames {
		err = errors.New(folder + " has too many files")
	}
	return names, err
}

func listLocal(name string) (names []string, err error) {
	folder, err := os.OpenFile(name, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	for err == nil && len(names) < maxNames {
		var more []string
		more, err = folder.Readdirnames(maxNames - len(names))
		names = append(names, more...)
	}
	if errors.Is(err, io.EOF) {
		return names, nil
	}
	return names, err
}

// WriteFile writes a file, and makes the folders above it. On a file system it is not atomic.
func WriteFile(name string, data []byte) error {
	if OnStore(name) {
		return putObject(name, data)
	}
	if err := os.MkdirAll(filepath.Dir(name), 0o777); err != nil {
		return err
	}
	return os.WriteFile(name, data, 0o666)
}

// RemoveAll deletes a file, or a folder with all that it holds.
func RemoveAll(name string) error {
	if OnStore(name) {
		return removeObjects(name)
	}
	return os.RemoveAll(name)
}
