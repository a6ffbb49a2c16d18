package main

import (
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestAJobIsToldToKeepTheLogOfStepsInDoubtUntilTheyAreCleared(t *testing.T) {
	t.Parallel()
	r := startLoggedRun(t).name(2)
	toReplay := func() ([]*pb.Stretch, bool) {
		feedback := &pb.Feedback{}
		data, _ := os.ReadFile(filepath.Join(r.spool("h0"), "runs", r.job("run").Run+".json"))
		err := protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, feedback)
		return feedback.ToReplay, err == nil && len(feedback.Pinned) > 0
	}
	fixture.Eventually(t, "the steps in doubt are listed", func() bool {
		steps, _ := toReplay()
		return len(steps) == 1 && steps[0].Attempt == 1 && steps[0].After == 0 && steps[0].Through == 50
	})
	expect(t, r.lookBack("s0,s1"), 0, "matched")
	r.save(2, 60, &pb.Point{Attempt: 1, Step: 50})
	fixture.Eventually(t, "none is listed", func() bool {
		steps, isRead := toReplay()
		return isRead && len(steps) == 0
	})
}
