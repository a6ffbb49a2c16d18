package notes

import (
	"cmp"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/replayaudit/replayaudit/internal/api"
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
	draft := filepath.Join(folder, supervisionFile+".draft")
	if err = cmp.Or(err, os.WriteFile(draft, data, 0o666)); err != nil {
		return err
	}
	return os.Rename(draft, filepath.Join(folder, supervisionFile))
}

// ReadSupervision returns nil if there is no note that can be read. One that has gone stale says that it has ended.
func ReadSupervision(folder string) *api.Supervision {
	data, _ := readUpTo(maxSupervisionBytes, (&reader{folder: folder}).path([]string{supervisionFile}))
	s := &api.Supervision{}
	if (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, s) != nil {
		return nil
	}
	s.Ended = s.Ended || time.Since(s.Time.AsTime()) > 6*SupervisionPeriod
	return s
}
