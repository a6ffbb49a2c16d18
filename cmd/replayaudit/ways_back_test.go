package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestTheCheckpointBeforeAChipJoinedIsPinnedBeforeItIsNamed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	var paths []string
	var ancestors []*pb.Point
	for attempt, hosts := range [][]int{{1}, {1, 2}, {1, 2}} {
		launch, step := &pb.Launch{FirstAttempt: uint32(attempt + 1)}, uint32(10*attempt+10)
		for _, host := range hosts {
			chip := fixture.Chip("other", host)
			id := judge.IDOf(chip.Host, chip.Serial).Packed()
			launch.Chips = append(launch.Chips, id[:]...)
		}
		saved := fixture.Checkpoint(t, c.job("run").Membership.Folder, step)
		reports := fixture.Reports("run", step, pb.Grade_screened, saved)
		for _, e := range reports {
			l := e.GetReport().Lineage
			e.Launch, l.Attempt, l.Ancestors, l.LastPassedSample = launch, launch.FirstAttempt, ancestors, &pb.Point{Attempt: launch.FirstAttempt, Step: step}
		}
		c.write(reports...)
		c.drain()
		paths, ancestors = append(paths, saved.Path), append(ancestors, &pb.Point{Attempt: launch.FirstAttempt, Step: step})
	}
	var feedback []byte
	fixture.Eventually(t, "the newest is pinned", func() bool {
		feedback, _ = os.ReadFile(filepath.Join(c.spool("h0"), "runs", c.job("run").Run+".json"))
		return strings.Contains(string(feedback), paths[2])
	})
	for _, path := range paths { // as retention would
		if !strings.Contains(string(feedback), path) {
			fixture.Must(t, os.RemoveAll(path))
		}
	}
	c.write(fixture.Inquest("other", 25, 2)...)
	c.awaitVerdict(0, "other")
	expect(t, "resume run --accept screened"+c.service, 0, paths[0]+"\n")
}
