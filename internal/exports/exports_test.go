package exports

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

func TestADeliveryThatIsMovedAsideOutlastsTheNextOfItsName(t *testing.T) {
	run, models := t.TempDir(), t.TempDir()
	latest, previous := filepath.Join(models, "latest"), filepath.Join(models, "previous")
	deliver := func(lineage string) error {
		file := filepath.Join(latest, "certificate")
		return errors.Join(storage.WriteFile(file, []byte(lineage)), Add(run, file, []byte(lineage)))
	}
	fixture.Must(t, errors.Join(deliver(`{"attempt": 1, "step": 5}`), os.Rename(latest, previous), deliver(`{"attempt": 2, "step": 10}`)))
	all, err := Settle(run, "", func(l *pb.Lineage) (string, error) { return map[uint32]string{1: "withdrawn"}[l.Attempt], nil })
	if err != nil || len(all) != 2 || isMissing(filepath.Join(previous, MarkName)) || !isMissing(filepath.Join(latest, MarkName)) {
		t.Error(all, err)
	}
}
