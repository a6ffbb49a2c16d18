package judge

import (
	"testing"

	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestALaterTryThatGetsPastAStepClearsItsSuspects(t *testing.T) {
	for name, each := range map[string]struct {
		first, second, since uint32
		ofCheckpoint         bool
		want                 int
	}{
		"it gets further":               {5, 8, 8, false, 1},
		"it stops sooner":               {8, 5, 5, false, 2},
		"it doubts that step too":       {5, 8, 5, false, 2},
		"the first was of a saved file": {5, 8, 8, true, 2},
	} {
		s, first, second := newSession(t), dissentAt(1, each.first), dissentAt(1, each.second)
		first.GetDoubt().Dissent = &pb.Dissent{Suspects: []*pb.Chip{{Host: "h0"}}, OfCheckpoint: each.ofCheckpoint}
		second.GetDoubt().Dissent = &pb.Dissent{Suspects: []*pb.Chip{{Host: "h1"}}, Since: &pb.Point{Attempt: 1, Step: each.since}}
		s.judge.Apply(first)
		s.judge.Apply(second)
		if got := s.judge.Dissents(); len(got) != each.want || got[len(got)-1].Suspects[0].Host != "h1" {
			t.Errorf("%s: %v", name, got)
		}
	}
}
