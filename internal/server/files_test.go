package server_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/agent"
	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/server"
)

// recommends waits until the node both recommends and pins c, and nothing else.
func (n *node) recommends(c *pb.Checkpoint) {
	n.t.Helper()
	fixture.Eventually(n.t, c.Path+" is recommended and pinned", func() bool {
		got := n.newest(pb.Grade_clean)
		return got.Path == c.Path && got.Available && slices.Equal(n.feedback().GetPinned(), []string{c.Path})
	})
}

// loseCheckpoints damages a run's checkpoints one after another, and checks that the resume point and the pin
// follow.
func loseCheckpoints(t *testing.T, n *node, afterCertifying func()) {
	folder := t.TempDir()
	var clean []*pb.Checkpoint
	for step := range uint32(12) {
		clean = append(clean, n.certify(folder, step, pb.Grade_clean))
	}
	n.certify(folder, 20, pb.Grade_tainted)
	afterCertifying()
	n.recommends(clean[11])

	fixture.Rot(t, clean[11])
	n.recommends(clean[10])
	if lost := n.newest(pb.Grade_clean).Lost; len(lost) != 1 || lost[0].Step != 11 || !strings.Contains(lost[0].Problem, "changed") {
		t.Errorf("lost: %v", lost)
	}
	for _, c := range clean[1:11] {
		fixture.Must(t, os.RemoveAll(c.Path))
	}
	n.recommends(clean[0])

	fixture.Must(t, os.RemoveAll(clean[0].Path))
	fixture.Eventually(t, "nothing is pinned", func() bool { return len(n.feedback().Pinned) == 0 })
	if got := n.newest(pb.Grade_sampled); got.Available || got.Step != 11 || got.Problem == "" || n.feedback().Certified != nil {
		t.Errorf("with only a tainted checkpoint left: %v, %v", got, n.feedback())
	}

	fixture.Rot(t, clean[11])
	n.recommends(clean[11])
}

func TestANodeThatSeesTheFiles(t *testing.T) { loseCheckpoints(t, alone(t), func() {}) }

func TestANodeThatGoesByAnAgent(t *testing.T) {
	t.Parallel()
	n := startNode(t, openLedger(t), server.Config{NoFileChecks: true})
	service, err := client.New(n.address)
	fixture.Must(t, err)
	config := agent.Config{Spool: t.TempDir(), Service: service, Log: quiet}
	ended := make(chan error, 1)
	go func() { ended <- agent.Run(t.Context(), config) }()
	t.Cleanup(func() { fixture.Must(t, <-ended) })
	loseCheckpoints(t, n, func() { fixture.Spool(t, config.Spool, fixture.Reports("run", 21, pb.Grade_tainted, nil)[0]) })
}

func TestAnOldCheckpointsFilesComeFromTheLedger(t *testing.T) {
	n, folder := alone(t), t.TempDir()
	for step := range uint32(80) {
		fixture.Must(t, os.RemoveAll(n.certify(folder, 2+step, pb.Grade_clean).Path))
	}
	// It is reported late, so the node has not looked at it while it was new.
	milestone := n.certify(folder, 1, pb.Grade_clean)
	n.recommends(milestone)
	got, err := n.NewestClean(t.Context(), &api.NewestCleanRequest{Run: "run", WithFiles: true})
	if err != nil || len(got.Files) != 1 || got.Files[0].Digest != milestone.Files[0].Digest {
		t.Errorf("%v, %v", got, err)
	}
	fixture.Rot(t, milestone)
	fixture.Eventually(t, "the rot is seen", func() bool { return !n.newest(pb.Grade_clean).Available })
}

func TestResumeReadsTheFilesItself(t *testing.T) {
	t.Parallel()
	n, folder := startNode(t, openLedger(t), server.Config{NoFileChecks: true}), t.TempDir()
	older := n.certify(folder, 10, pb.Grade_clean)
	fixture.Rot(t, n.certify(folder, 20, pb.Grade_clean))
	got, verified, err := client.Resume("run", pb.Grade_clean, func(request *api.NewestCleanRequest) (*api.NewestCleanResponse, error) {
		return n.NewestClean(t.Context(), request)
	})
	if err != nil || !verified || got.Path != older.Path || len(got.Lost) != 1 {
		t.Errorf("%v, verified %v, %v", got, verified, err)
	}
	if got := n.newest(pb.Grade_clean); got.Step != 20 {
		t.Errorf("a reader's word changed the answer for others: %v", got)
	}
}

// reportAs plays the agent that checks the files, until the ledger has its finding for each checkpoint.
func (n *node) reportAs(problem string, checkpoints ...*pb.Checkpoint) {
	n.t.Helper()
	request := &api.SubmitRequest{Run: "run", Agent: "checker"}
	for _, c := range checkpoints {
		request.Checked = append(request.Checked, &api.FileCheck{Id: checkpoint.ID(c), Problem: problem})
	}
	fixture.Eventually(n.t, "the findings are recorded", func() bool {
		_, err := n.Submit(n.t.Context(), request)
		fixture.Must(n.t, err)
		page, err := n.Checkpoints(n.t.Context(), &api.CheckpointsRequest{Run: "run"})
		fixture.Must(n.t, err)
		return !slices.ContainsFunc(page.Checkpoints, func(status *api.CheckpointStatus) bool {
			return status.Problem != problem && slices.ContainsFunc(checkpoints, func(c *pb.Checkpoint) bool { return c.Path == status.Path })
		})
	})
}

func TestResumeReadsAgainWhatTheServiceCallsLost(t *testing.T) {
	t.Parallel()
	n, folder := startNode(t, openLedger(t), server.Config{NoFileChecks: true}), t.TempDir()
	var all []*pb.Checkpoint
	for step := range uint32(20) {
		all = append(all, n.certify(folder, 1+step, pb.Grade_clean))
	}
	n.reportAs("away", all[1:]...)
	for _, c := range all[2:19] {
		fixture.Must(t, os.RemoveAll(c.Path))
	}
	for _, want := range []*pb.Checkpoint{all[19], all[1], all[0]} {
		got, verified, err := client.Resume("run", client.Best, func(request *api.NewestCleanRequest) (*api.NewestCleanResponse, error) {
			return n.NewestClean(t.Context(), request)
		})
		if err != nil || !verified || !got.Available || got.Path != want.Path || got.Problem != "" {
			t.Fatalf("want %s, got %v, verified %v, %v", want.Path, got, verified, err)
		}
		fixture.Rot(t, want)
	}
}

func TestALostCheckpointIsFoundAgainBehindManyDeletedOnes(t *testing.T) {
	t.Parallel()
	for _, grade := range []pb.Grade{pb.Grade_screened, pb.Grade_clean} {
		n, folder := startNode(t, openLedger(t), server.Config{NoFileChecks: true}), t.TempDir()
		all := []*pb.Checkpoint{n.certify(folder, 1, pb.Grade_clean)}
		for step := range uint32(12) {
			all = append(all, n.certify(folder, 2+step, grade))
		}
		n.reportAs("away", all...)
		n.reportAs("", all[0])
		n.recommends(all[0])
	}
}

func TestEachGradeIsKeptApartAndPinned(t *testing.T) {
	n, folder := alone(t), t.TempDir()
	clean, sampled := n.certify(folder, 10, pb.Grade_clean), n.certify(folder, 20, pb.Grade_sampled)
	n.certify(folder, 30, pb.Grade_tainted)
	fixture.Eventually(t, "both are pinned", func() bool { return slices.Equal(n.feedback().GetPinned(), []string{sampled.Path, clean.Path}) })
	for accept, want := range map[pb.Grade]uint32{0: 10, pb.Grade_clean: 10, pb.Grade_screened: 10, pb.Grade_sampled: 20} {
		if got := n.newest(accept); got.Step != want || (got.MissChance == 0.95) != (want == 20) {
			t.Errorf("accepting %v: %v", accept, got)
		}
	}
	var listed []string
	for request := (&api.CheckpointsRequest{Run: "run", PageSize: 2}); len(listed) == 0 || request.PageToken != ""; {
		page, err := n.Checkpoints(t.Context(), request)
		fixture.Must(t, err)
		for _, c := range page.Checkpoints {
			listed = append(listed, c.Grade.String()+map[bool]string{true: " usable"}[c.Available])
		}
		request.PageToken = page.NextPageToken
	}
	if want := []string{"tainted", "sampled usable", "clean usable"}; !slices.Equal(listed, want) {
		t.Errorf("listed %q", listed)
	}
}

func TestACopyThatWasMovedAsideYieldsToItsTwinInPlace(t *testing.T) {
	n, folder := alone(t), t.TempDir()
	twin := n.certify(folder, 6, pb.Grade_clean)
	moved := fixture.Checkpoint(t, folder+"/replayaudit-previous/step-6-0", 6)
	fixture.Must(t, os.Rename(moved.Path, moved.Path+"-last"))
	moved.Path += "-last"
	n.submit(fixture.Reports("run", 6, pb.Grade_clean, moved)...)
	fixture.Eventually(t, "the twin is recommended, and both are pinned", func() bool {
		return n.newest(pb.Grade_clean).Path == twin.Path && slices.Equal(n.feedback().GetPinned(), []string{moved.Path, twin.Path})
	})
	fixture.Rot(t, twin)
	n.recommends(moved)
}
