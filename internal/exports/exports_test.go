package exports

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

func deliverTo(run, out, lineage string) error {
	file := filepath.Join(out+".draft", "certificate")
	return errors.Join(storage.WriteFile(file, []byte(lineage)), Add(run, out, file, []byte(lineage)), os.Rename(out+".draft", out))
}

func TestAnExportIsForgottenOnlyWhereItsStorageIsSeen(t *testing.T) {
	run, models := t.TempDir(), filepath.Join(t.TempDir(), "models")
	out, old := filepath.Join(models, "m"), time.Now().Add(-2*keepMissing)
	fixture.Must(t, deliverTo(run, out, `{"attempt": 1, "step": 5}`))
	listed, _ := filepath.Glob(filepath.Join(listingOf(run), "*"))
	settle := func() ([]Export, error) {
		fixture.Must(t, os.Chtimes(listed[0], old, old))
		return Settle(run, "", func(*pb.Lineage) (string, error) { return "withdrawn", nil })
	}
	fixture.Must(t, errors.Join(os.Rename(models, models+".away"), os.Mkdir(models, 0o777)))
	_, _ = settle()
	fixture.Must(t, errors.Join(os.Remove(models), os.Rename(models+".away", models)))
	if all, err := settle(); err != nil || len(all) != 1 {
		t.Fatal(all, err)
	}
	fixture.Must(t, os.RemoveAll(out))
	if all, err := settle(); err != nil || len(all) != 0 || !isMissing(listed[0]) {
		t.Error(all, err)
	}
}

func TestADoubtfulExportOnStorageThatIsAwayIsAnError(t *testing.T) {
	run, out := t.TempDir(), filepath.Join(t.TempDir(), "m")
	fixture.Must(t, entry{Mark: filepath.Join(out, MarkName), Lineage: []byte("{}"), File: "w", Above: []uint64{0}}.list(run))
	if all, err := Settle(run, "", func(*pb.Lineage) (string, error) { return "withdrawn", nil }); err == nil || len(all) != 1 {
		t.Error(all, err)
	}
}

func TestADeliveryThatIsMovedAsideOutlastsTheNextOfItsName(t *testing.T) {
	run, models := t.TempDir(), t.TempDir()
	latest, previous := filepath.Join(models, "latest"), filepath.Join(models, "previous")
	deliver := func(lineage string) error {
		return deliverTo(run, latest, lineage)
	}
	fixture.Must(t, errors.Join(deliver(`{"attempt": 1, "step": 5}`), os.Rename(latest, previous), deliver(`{"attempt": 2, "step": 10}`)))
	all, err := Settle(run, "", func(l *pb.Lineage) (string, error) { return map[uint32]string{1: "withdrawn"}[l.Attempt], nil })
	if err != nil || len(all) != 2 || isMissing(filepath.Join(previous, MarkName)) || !isMissing(filepath.Join(latest, MarkName)) {
		t.Error(all, err)
	}
}
