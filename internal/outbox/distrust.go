package outbox

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/replayaudit/replayaudit/internal/judge"
)

const maxDistrustBytes = 2 << 20

// distrustPath is the one note that a service writes: a run's own, once it has a dispute or a halt.
func distrustPath(folder string) string { return filepath.Join(folder, "service", "distrust.json") }

// WriteDistrust replaces that note, if it has changed.
func WriteDistrust(folder string, all []*judge.Distrust) error {
	path := distrustPath(folder)
	data, err := json.Marshal(all)
	old, unread := readUpTo(maxDistrustBytes, path)
	if err != nil || bytes.Equal(old, data) || len(all) == 0 && errors.Is(unread, fs.ErrNotExist) {
		return err
	}
	return write(path, data)
}

func distrustIn(folder string) (all []judge.Distrust, err error) {
	data, err := readUpTo(maxDistrustBytes, distrustPath(folder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(data, &all)
	}
	return all, err
}
