package judge

import (
	"slices"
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
		"it stops there too":            {5, 5, 5, false, 2},
		"it doubts that step too":       {5, 8, 5, false, 2},
		"the first was of a saved file": {5, 8, 8, true, 2},
	} {
		first, second := dissentAt(1, each.first), dissentAt(1, each.second)
		first.GetDoubt().Dissent = &pb.Dissent{Suspects: []*pb.Chip{{Host: "h0"}}, OfCheckpoint: each.ofCheckpoint}
		second.GetDoubt().Dissent = &pb.Dissent{Suspects: []*pb.Chip{{Host: "h1"}}, Since: &pb.Point{Attempt: 1, Step: each.since}}
		for _, order := range [][]*pb.Entry{{first, second}, {second, first}} {
			s := newSession(t)
			s.judge.Apply(order[0])
			s.judge.Apply(order[1])
			if got := s.judge.Dissents(); len(got) != each.want || !slices.ContainsFunc(got, func(d Dissent) bool { return d.Suspects[0].Host == "h1" }) {
				t.Errorf("%s: %v", name, got)
			}
		}
	}
}
