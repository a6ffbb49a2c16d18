package notes

import (
	"path/filepath"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/storage"
)

const (
	supervisionFile = "supervision.json"
	// SupervisionPeriod is how often a supervisor writes its note, even with nothing new to say.
	SupervisionPeriod = 20 * time.Second
	// maxSupervisionBytes keeps a file that any host could write from swelling every status.
	maxSupervisionBytes = 8 << 10
)

// WriteSupervision leaves a supervisor's note in a run's folder.
func WriteSupervision(folder string, s *api.Supervision) error {
	data, err := protojson.Marshal(s)
	if err != nil {
		return err
	}
	return storage.Replace(filepath.Join(folder, supervisionFile), filepath.Join(folder, supervisionFile+".draft"), data)
}

// ReadSupervision returns nil if there is no note that can be read. One that has gone stale says that it has ended.
func ReadSupervision(folder string) *api.Supervision {
	data, _ := storage.ReadRange((&reader{folder: folder}).path([]string{supervisionFile}), 0, maxSupervisionBytes)
	s := &api.Supervision{}
	if (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, s) != nil {
		return nil
	}
	s.Ended = s.Ended || time.Since(s.Time.AsTime()) > 6*SupervisionPeriod
	return s
}
