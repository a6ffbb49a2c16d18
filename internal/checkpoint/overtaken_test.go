package checkpoint_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/fixture"
)

func TestAHashingDoesNotVouchForAFileThatIsWrittenOverMeanwhile(t *testing.T) {
	large := fixture.Checkpoint(t, t.TempDir(), 20)
	state, err := os.OpenFile(filepath.Join(large.Path, "state"), os.O_WRONLY, 0)
	fixture.Must(t, errors.Join(err, state.Truncate(checkpoint.MaxHashedBytes))) // It is sparse.
	large.Files[0].SizeBytes = checkpoint.MaxHashedBytes
	large.Files[0].Digest, err = checkpoint.Digest(state.Name())
	fixture.Must(t, err)
	monitor := checkpoint.NewMonitor(large)
	briefly, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_ = monitor.Check(briefly) // The hashing goes on, past the bytes that now change.

	_, err = state.WriteString("other weights")
	fixture.Must(t, errors.Join(err, state.Close()))
	monitor.NoticeWrites()
	if monitor.Check(t.Context()) == nil {
		t.Error("the checkpoint counts as usable")
	}
}
