package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestACheckpointThatWasWrittenOverIsNotRecommendedWhileANodeHashesIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	sound := c.certify("run", 10, pb.Grade_clean)
	large := fixture.Checkpoint(t, filepath.Dir(sound.Path), 20)
	state, err := os.OpenFile(filepath.Join(large.Path, "state"), os.O_WRONLY, 0)
	fixture.Must(t, errors.Join(err, state.Truncate(checkpoint.MaxHashedBytes))) // It is sparse.
	large.Files[0].SizeBytes = checkpoint.MaxHashedBytes
	large.Files[0].Digest, err = checkpoint.Digest(state.Name())
	fixture.Must(t, err)
	c.write(fixture.Reports("run", 20, pb.Grade_clean, large)...)
	c.drain()
	node := client.NodeAs(nil, c.addresses[0])
	recommends := func(want *pb.Checkpoint) {
		t.Helper()
		var answer *api.NewestCleanResponse
		fixture.Eventually(t, "the answer is fresh", func() bool {
			swept, _ := node.Sweep(t.Context(), &api.SweepRequest{Run: "run", WaitMs: 3000})
			answer, _ = node.NewestClean(t.Context(), &api.NewestCleanRequest{Run: "run"})
			return swept != nil && !swept.Stale && answer != nil && !answer.Stale
		})
		if answer.Path != want.Path {
			t.Errorf("%s is recommended", strings.TrimPrefix(answer.Path, c.dir))
		}
	}
	recommends(large)
	expect(t, "resume run --timeout 1m"+c.service, 0, large.Path)
	_, err = state.WriteString("other weights")
	fixture.Must(t, errors.Join(err, state.Close()))
	recommends(sound)
	kill(c.nodes[0])
	c.start(0)
	recommends(sound)
}
