package supervisor

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/fixture"
)

func TestKnownBugABareMountPointWithOldAndNewFilesLooksLikeADeletion(t *testing.T) {
	mount, graded := t.TempDir(), time.Now().Add(time.Hour)
	later := graded.Add(time.Hour)
	fixture.Must(t, errors.Join(os.WriteFile(mount+"/old.log", nil, 0o666), os.Chtimes(mount, later, later)))
	fixture.StillOpen(t, wasDeleted(mount+"/run", graded, graded))
}
