package notes

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

const maxDistrustBytes = 2 << 20

// distrustPath is the one note that a service writes: a run's own, once it has a dispute or a halt.
// Such a service is only ever on a file system.
func distrustPath(folder string) string { return filepath.Join(folder, "service", "distrust.json") }

// WriteDistrust replaces that note, if it has changed.
func WriteDistrust(folder string, all []*judge.Distrust) error {
	path := distrustPath(folder)
	data, err := json.Marshal(all)
	old, unread := storage.ReadRange(path, 0, maxDistrustBytes)
	if err != nil || bytes.Equal(old, data) || len(all) == 0 && errors.Is(unread, fs.ErrNotExist) {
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

func distrustIn(folder string) (all []judge.Distrust, err error) {
	data, err := storage.ReadRange(distrustPath(folder), 0, maxDistrustBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(data, &all)
	}
	return all, err
}

// Distrusts returns what the run's own service holds against a state whatever its grade, and the other runs' clean
// checkpoints that led to it. No proof here answers what is found against those.
func (f *Folder) Distrusts(l *pb.Lineage) (mark judge.Mark, cleanOrigins []*pb.Origin) {
	for _, d := range f.distrust {
		if !mark.Disputed && d.MarkOn(l) != (judge.Mark{}) {
			mark = d.MarkOn(l)
		}
	}
	for _, o := range f.origins {
		if o.Lineage.Grade == pb.Grade_clean && judge.Descends(l, o) {
			cleanOrigins = append(cleanOrigins, o)
		}
	}
	return mark, cleanOrigins
}
