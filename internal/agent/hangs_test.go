package agent

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestAnAgentWhoseMountHangsGivesTheChecksBack(t *testing.T) {
	folder := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		hung := make(chan struct{})
		defer close(hung)
		s := &shipper{monitors: map[string]*checkpoint.Monitor{
			"id": checkpoint.NewLazyMonitor(folder, func() (*pb.Checkpoint, error) { <-hung; return nil, os.ErrClosed }),
		}}
		for _, want := range []bool{false, true} {
			if _, blind := s.checkFiles(t.Context()); blind != want {
				t.Errorf("blind: %t", blind)
			}
			time.Sleep(firstLookPatience)
		}
	})
}

func TestOneRunsStorageThatHangsHoldsUpNoOtherSecondSpool(t *testing.T) {
	s := &spool{overflowLinks: t.TempDir(), log: slog.New(slog.DiscardHandler), overdueLooks: map[string]chan overflow{"a": make(chan overflow, 1)}}
	second := t.TempDir()
	for _, err := range []error{
		os.Mkdir(filepath.Join(second, "outbox"), 0o700), os.WriteFile(filepath.Join(second, "outbox", "1.ev"), nil, 0o600),
		os.Symlink(second, filepath.Join(s.overflowLinks, "a")), os.Symlink(second, filepath.Join(s.overflowLinks, "b")),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	synctest.Test(t, func(t *testing.T) {
		if seen, err := s.lookAtOverflow(nil); err != nil || seen["a"].err == nil || len(seen["b"].records) != 1 {
			t.Error(seen, err)
		}
	})
}
