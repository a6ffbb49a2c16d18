package supervisor

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/identity"
)

func TestAnUnheardJobPassesOnlyIfItsFolderSaysThatItDidNotTrain(t *testing.T) {
	for wanted, write := range map[error]func(path string) error{
		nil:                 func(path string) error { return os.WriteFile(path, []byte("1"), 0o600) },
		identity.ErrDamaged: func(path string) error { return os.WriteFile(path, nil, 0o600) },
		syscall.ELOOP:       func(path string) error { return os.Symlink(path, path) },
	} {
		run := &api.RunStatus{FullName: "run", Attempt: 1, Folder: t.TempDir()}
		fixture.Must(t, write(filepath.Join(run.Folder, identity.TrainingFile)))
		if err := (Config{}).silence(run, run); !errors.Is(err, wanted) {
			t.Errorf("got %v, want %v", err, wanted)
		}
	}
}
