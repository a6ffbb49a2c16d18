package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

type fileSystem struct{}

func (fileSystem) stat(name string, followLink bool) (fs.FileInfo, error) {
	if followLink {
		return os.Stat(name)
	}
	return os.Lstat(name)
}

func (f fileSystem) open(name string, offset int64, followLink bool) (io.ReadCloser, fs.FileInfo, error) {
	noFile := fmt.Errorf("%s %w", name, ErrNoFile)
	if info, err := f.stat(name, followLink); err != nil || !info.Mode().IsRegular() { // To open a device may change it.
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

func openFolder(name string) (*os.File, error) {
	return os.OpenFile(name, os.O_RDONLY|syscall.O_DIRECTORY, 0)
}

func (fileSystem) visit(name string, more func(fs.DirEntry) bool) error {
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

func (f fileSystem) survey(folder string) (Survey, error) {
	return func(name string, followLink bool) (fs.FileInfo, error) {
		return f.stat(filepath.Join(folder, name), followLink)
	}, nil
}

func (fileSystem) refresh(name string) {
	folder, _ := openFolder(name) // The read that follows says what is wrong.
	folder.Close()
}

func (fileSystem) mkdirAll(folder string) error { return os.MkdirAll(folder, 0o777) }

func (fileSystem) writeFile(name string, data []byte) error { return os.WriteFile(name, data, 0o666) }

func (f fileSystem) replace(name, draft string, data []byte) error {
	if err := f.writeFile(draft, data); err != nil {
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

func (fileSystem) writeWithin(folder, name string, data []byte) error {
	file, err := openWithin(folder, name, os.O_TRUNC)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

func (fileSystem) markWithin(folder, name string) error {
	file, err := openWithin(folder, name, os.O_EXCL)
	if errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	_ = file.Chmod(0o666) // The job touches it, against purges, and may be another user's.
	return file.Close()
}

func (fileSystem) moveNote(from, to string) error { return os.Rename(from, to) }

func (fileSystem) remove(name string) error {
	if err := os.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (fileSystem) removeAll(name string) error { return os.RemoveAll(name) }

func (fileSystem) lock(folder, name string, shared bool) (*Lock, error) {
	file, err := os.OpenFile(filepath.Join(folder, name), os.O_RDWR|os.O_CREATE, 0o666)
	if err != nil {
		return nil, err
	}
	how := syscall.LOCK_EX
	if shared {
		how = syscall.LOCK_SH
	}
	if err = syscall.Flock(int(file.Fd()), how|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		file.Close()
		return nil, ErrLocked
	}
	write := func(data []byte) error {
		_, err := file.WriteAt(data, 0)
		return cmp.Or(err, file.Truncate(int64(len(data))))
	}
	return &Lock{Files: []*os.File{file}, Unsupported: err != nil, write: write, release: func() { file.Close() }}, nil
}
