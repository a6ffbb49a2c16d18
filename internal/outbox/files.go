package outbox

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/replayaudit/replayaudit/internal/storage"
)

// list returns the names in a folder, which need not exist.
func list(path ...string) ([]string, error) { return storage.List(storage.Join(path...)) }

func read(path ...string) ([]byte, error) { return readUpTo(maxFileBytes, storage.Join(path...)) }

// readUpTo is safe with a path that a host chose, which may lead to a pipe or a device.
func readUpTo(limitBytes int64, name string) ([]byte, error) {
	if info, err := storage.Stat(name); err != nil || !info.Mode().IsRegular() {
		return nil, errors.Join(err, errors.New(name+" is no file"))
	}
	file, err := storage.Open(name, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, limitBytes))
}

// ofStore keeps only a store's failure. Unlike a file that is missing or damaged, that says nothing of what is there.
func ofStore(err error) error {
	if errors.Is(err, storage.ErrStore) {
		return err
	}
	return nil
}

func exists(path ...string) bool {
	_, err := storage.Stat(storage.Join(path...))
	return err == nil
}

// write makes a file appear whole, or not at all.
func write(path string, data []byte) error {
	if storage.OnStore(path) {
		return storage.WriteFile(path, data)
	}
	if err := os.Mkdir(filepath.Dir(path), 0o777); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
