package checkpoint

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// writtenOver returns a monitor whose checkpoint has changed since a look that is good for an hour.
func writtenOver(t *testing.T) *Monitor {
	path := filepath.Join(t.TempDir(), "state")
	write := func(text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * clockTick)
	}
	write("right")
	digest, _ := Digest(path)
	m := NewMonitor(&pb.Checkpoint{Path: filepath.Dir(path), Files: []*pb.File{{Name: "state", SizeBytes: 5, Digest: digest}}})
	if err := m.Check(t.Context()); err != nil {
		t.Fatal(err)
	}
	m.validUntil = time.Now().Add(time.Hour)
	write("wrong")
	return m
}

func TestAnExpiredMonitorLooksAgainThoughItsLastLookWasSlow(t *testing.T) {
	m := writtenOver(t)
	if err := m.Check(t.Context()); err != nil {
		t.Fatalf("it did not rest: %v", err)
	}
	if m.Expire(); m.Check(t.Context()) == nil {
		t.Error("the change is not seen")
	}
}

func TestALateHashOfTheOldFilesDoesNotHideAChange(t *testing.T) {
	m := writtenOver(t)
	old := m.hashed.stamps
	m.Expire()
	_ = m.Check(t.Context())
	m.checkpoint.Files[0].Digest, _ = Digest(filepath.Join(m.checkpoint.Path, "state")) // So that it passes.
	if m.rehash(old); m.hashed.err == nil {
		t.Error("the change is forgotten")
	}
}
