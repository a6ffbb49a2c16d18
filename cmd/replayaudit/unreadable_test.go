package main

import (
	"context"
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// whileUnreadable has every read of path fail during check, even for root. A loop of links stands for EIO or ESTALE.
func whileUnreadable(t *testing.T, path string, check func()) {
	away := filepath.Join(t.TempDir(), "away")
	wasThere := os.Rename(path, away) == nil
	fixture.Must(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o777), os.Symlink(filepath.Base(path), path)))
	check()
	if fixture.Must(t, os.Remove(path)); wasThere {
		fixture.Must(t, os.Rename(away, path))
	}
}

func TestResumeOffersNothingPastAPartOfTheFolderThatItCannotRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	zero, folder := c.certify("run", 0, pb.Grade_clean), c.job("run").Membership.Folder
	for part, code := range map[string]int{
		".": exitUsage, "doubtful": exitUsage, "withdrawn": exitUsage, "launches": exitUsage,
		"attempt-1-step-0-verified/dissent": exitUsage, "trails": exitFinding,
	} {
		path := filepath.Join(folder, part)
		whileUnreadable(t, path, func() { expect(t, "resume run"+c.service, code, path) })
	}
	expect(t, "resume run"+c.service, 0, zero.Path)
}

func TestAnOriginsUnreadableNotesPutItsHeirInDoubt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.certify("first", 20, pb.Grade_screened)
	first := c.job("first")
	c.isStillOffered(first, pb.Grade_screened, func() {})
	ask := "resume heir --accept screened" + c.service
	whileUnreadable(t, filepath.Join(first.Membership.Folder, "doubtful"), func() {
		expect(t, ask, exitUsage, "cannot be read")
		expect(t, ask+" --accept-doubtful", 0, "It is doubtful")
	})
	expect(t, ask, 0)
}

func TestAnOwnServiceDoesNotAnswerPastASpoolThatItCannotList(t *testing.T) {
	folder := finishedJob(t)
	outbox := filepath.Join(folder, "service", "spools", "h1", "outbox")
	whileUnreadable(t, outbox, func() { givesUp(t, folder, "not been able to read the evidence in "+outbox) })
}

// recovering is a service that gets its quorum back just as it is asked for a checkpoint. It knows only step 0.
type recovering struct {
	apiconnect.UnimplementedAuditHandler
	folder string
	zero   *pb.Checkpoint
	ready  atomic.Bool
}

func (s *recovering) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	if !s.ready.Load() {
		return &api.StatusResponse{Stale: true}, nil
	}
	return &api.StatusResponse{Runs: []*api.RunStatus{{Folder: s.folder}}}, nil
}

func (s *recovering) NewestClean(context.Context, *api.NewestCleanRequest) (*api.NewestCleanResponse, error) {
	s.ready.Store(true)
	return &api.NewestCleanResponse{Available: true, Attempt: 1, Grade: pb.Grade_clean, Path: s.zero.Path, Files: s.zero.Files}, nil
}

func (s *recovering) Checkpoints(context.Context, *api.CheckpointsRequest) (*api.CheckpointsResponse, error) {
	return &api.CheckpointsResponse{}, nil
}

func TestResumeByNameHeedsTheFolderAfterAStaleAnswer(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	for _, unheard := range []string{"attempt-1-step-10", "attempt-1-step-20"} {
		fixture.Must(t, os.Mkdir(filepath.Join(folder, unheard), 0o777))
	}
	_, handler := apiconnect.NewAuditHandler(&recovering{folder: folder, zero: fixture.Checkpoint(t, folder, 0)})
	node := httptest.NewServer(handler)
	defer node.Close()
	expect(t, "resume run --service "+node.Listener.Addr().String(), exitFinding, "up to step 20")
}
