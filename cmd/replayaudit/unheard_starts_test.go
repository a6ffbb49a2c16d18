package main

import (
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// goOn has a launch on a sound chip certify a screened checkpoint, in an attempt that descends from all earlier ones.
func (c *cluster) goOn(run string, launch *pb.Launch, attempt uint32) {
	launch.Chips, launch.BeganS = idsOf(fixture.Chip(run, 0)), float64(time.Now().UnixMicro())/1e6
	reports := fixture.Reports(run, 10*attempt, pb.Grade_screened, fixture.Checkpoint(c.t, c.job(run).Membership.Folder, 10*attempt))
	for _, e := range reports {
		lineage := e.GetReport().Lineage
		e.Launch, lineage.Attempt, lineage.Ancestors = launch, attempt, nil
		for before := uint32(1); before < attempt; before++ {
			lineage.Ancestors = append(lineage.Ancestors, &pb.Point{Attempt: before, Step: 10 * before})
		}
	}
	c.write(reports...)
	c.drain()
}

func TestStepsOfAStartThatWasNeverReportedAreInDoubtOnceAnyChipIsAccused(t *testing.T) {
	t.Parallel()
	for _, accusation := range [][]*pb.Evidence{fixture.Inquest("other", 25, 2), untraced("other", 25, 2)} {
		c := startCluster(t, 1)
		offers := func(run, step string) { t.Helper(); expect(t, "resume --accept screened "+run+c.service, 0, step) }
		c.goOn("first-lost", &pb.Launch{FirstAttempt: 2}, 2)
		c.goOn("first-proved", &pb.Launch{FirstAttempt: 2, ProvedAttempt: 1}, 2)
		for _, run := range []string{"second-lost", "step-redone"} {
			c.goOn(run, &pb.Launch{FirstAttempt: 1}, 1)
		}
		c.goOn("step-redone", &pb.Launch{FirstAttempt: 1}, 2)
		for _, run := range []string{"second-lost", "step-redone"} {
			c.goOn(run, &pb.Launch{FirstAttempt: 3}, 3)
		}
		offers("first-lost", "step-20")
		offers("second-lost", "step-30")

		c.write(accusation...)
		c.drain()
		expect(t, "repair h2 --note swapped"+c.service, 0)
		c.goOn("after-repair", &pb.Launch{FirstAttempt: 1}, 1)
		c.goOn("after-repair", &pb.Launch{FirstAttempt: 3}, 3)
		for range 2 {
			expect(t, "resume --accept screened first-lost"+c.service, exitFinding, "never heard which chips")
			offers("second-lost", "step-10")
			offers("first-proved", "step-20")
			offers("step-redone", "step-30")
			offers("after-repair", "step-30")
			c.restartAll()
		}
		c.goOn("second-lost", &pb.Launch{FirstAttempt: 2}, 2) // Its evidence was only late.
		offers("second-lost", "step-30")
	}
}
