package server_test

import (
	"os"
	"sync"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/server"
)

// mount is storage whose checkpoints hang while it is locked.
type mount struct {
	server.FileSystem
	sync.RWMutex
}

func (m *mount) Files(monitor *checkpoint.Monitor) error {
	m.RLock()
	defer m.RUnlock()
	return m.FileSystem.Files(monitor)
}

func TestWhileANodesStorageHangsAnswersAreStaleAndAJobStillResumes(t *testing.T) {
	t.Parallel()
	storage, folder := &mount{}, t.TempDir()
	n := startNode(t, openLedger(t), server.Config{Storage: storage})
	older, newer := n.certify(folder, 10, pb.Grade_clean), n.certify(folder, 20, pb.Grade_clean)
	areAllStale := func(want bool) bool {
		page, err := n.Checkpoints(t.Context(), &api.CheckpointsRequest{Run: "run"})
		fixture.Must(t, err)
		status, err := n.Status(t.Context(), &api.StatusRequest{})
		fixture.Must(t, err)
		return n.newest(pb.Grade_clean).Stale == want && page.Stale == want && status.Runs[0].Stale == want && !status.Stale
	}
	n.recommends(newer)
	storage.Lock()
	fixture.Must(t, os.RemoveAll(newer.Path))
	fixture.Eventually(t, "all answers are stale", func() bool { return areAllStale(true) })
	if got := n.newest(pb.Grade_clean); got.Available && got.Path == newer.Path {
		t.Errorf("a checkpoint that is gone is offered: %v", got)
	}
	got, verified, err := client.Resume("run", pb.Grade_clean, func(request *api.NewestCleanRequest) (*api.NewestCleanResponse, error) {
		return n.NewestClean(t.Context(), request)
	})
	if err != nil || !verified || got.Stale || got.Path != older.Path {
		t.Errorf("%v, verified %v, %v", got, verified, err)
	}
	storage.Unlock()
	n.recommends(older)
	fixture.Eventually(t, "no answer is stale", func() bool { return areAllStale(false) })
}

func TestRetentionGoesOnThoughTheLeadersMountHangs(t *testing.T) {
	t.Parallel()
	storage := &mount{}
	n := startNode(t, openLedger(t), server.Config{Storage: storage})
	storage.Lock()
	defer storage.Unlock()
	n.certify(t.TempDir(), 10, pb.Grade_clean)
	fixture.Eventually(t, "the job may delete older checkpoints", func() bool { return n.feedback().GetCertified().GetStep() == 10 })
}
