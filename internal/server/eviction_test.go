package server

import (
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestALongRunKeepsItsWayBackThoughTheRunThatNamesItsChipIsReadLater(t *testing.T) {
	s := idleServers(t)[0]
	r, bad := s.recordedRun("long"), judge.IDOf("bad", "sn").Packed()
	r.judge.Apply(&pb.Entry{Body: &pb.Entry_Facts{Facts: &pb.Facts{}}, Launch: &pb.Launch{FirstAttempt: 1}})
	r.judge.Apply(&pb.Entry{Body: &pb.Entry_Facts{Facts: &pb.Facts{}}, Launch: &pb.Launch{FirstAttempt: 2, Chips: bad[:]}})
	for step := uint32(1); step <= 6000; step++ {
		c := &pb.Certificate{Attempt: 1, Step: step, Grade: pb.Grade_screened, Earned: pb.Grade_screened}
		if step > 1 {
			c.Attempt, c.Ancestors = 2, []*pb.Point{{Attempt: 1, Step: 1}}
		}
		c.Path = c.String()
		r.judge.Apply(&pb.Entry{Body: &pb.Entry_Certificate{Certificate: c}})
	}
	s.machines.add(&api.Verdict{Id: "v", Run: "other", Host: "bad", Chip: "badw0", Serial: "sn"})
	r.judge.Reconsider([]judge.ChipID{judge.IDOf("bad", "sn")})
	r.judge.Evict()
	offered := 0
	for range r.judge.Tolerable(judge.Tolerance{}, pb.Grade_screened) {
		offered++
	}
	if offered != 1 || r.judge.IsCrowded() {
		t.Errorf("%d checkpoints are on offer; crowded: %t", offered, r.judge.IsCrowded())
	}
}
