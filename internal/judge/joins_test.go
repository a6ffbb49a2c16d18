package judge

import (
	"fmt"
	"slices"
	"testing"

	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestTheCheckpointsBeforeTheNewestJoinsAreKept(t *testing.T) {
	s := newSession(t)
	launch := func(attempt uint32, newest string) {
		s.judge.Apply(&pb.Entry{Body: &pb.Entry_Facts{}, Launch: launchOn(attempt, []string{"h0w0", newest})})
		s.judge.Apply(certificateAt(pb.Grade_sampled, attempt, 10*attempt-5))
		s.judge.Apply(certificateAt(pb.Grade_sampled, attempt, 10*attempt))
	}
	expect := func(want ...uint32) {
		t.Helper()
		var steps []uint32
		for _, c := range s.judge.BeforeJoins() {
			steps = append(steps, c.Step)
		}
		if !slices.Equal(steps, want) {
			t.Errorf("it keeps steps %v, not %v", steps, want)
		}
	}
	launch(1, "h1w0")
	launch(2, "h1w0")
	expect()
	launch(3, "h2w0")
	launch(4, "h1w0")
	expect(20)
	for attempt := uint32(5); attempt <= 8; attempt++ {
		launch(attempt, fmt.Sprintf("h%dw0", attempt))
	}
	expect(70, 60, 50, 40)
	s.judge.Apply(certificateAt(pb.Grade_clean, 7, 66))
	expect(70)
}
