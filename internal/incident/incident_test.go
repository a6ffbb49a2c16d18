package incident

import (
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestARunIsCalledRecoverableOnlyIfItsLogHasAllThatALookBackNeeds(t *testing.T) {
	const mayRepeat, unknown = "recoverable only by repeating its steps", "not known to be recoverable"
	for _, each := range []struct {
		step, proved uint32
		log          *pb.LogState
		want, says   string
	}{
		{300, 0, &pb.LogState{}, "recoverable", ""},
		{300, 0, &pb.LogState{ReachSteps: new(uint32(30_000))}, "recoverable", "will not last"},
		{300, 0, &pb.LogState{KeptFromStep: 213}, mayRepeat, "last 88 steps"},
		{300, 0, &pb.LogState{LastGapStep: 100}, mayRepeat, "gaps"},
		{90_000, 0, &pb.LogState{KeptFromStep: 45_000, LastGapStep: 60_000}, "recoverable", ""},
		{90_000, 0, &pb.LogState{KeptFromStep: 45_000, LastGapStep: 80_000}, unknown, "gaps"},
		{90_000, 0, &pb.LogState{KeptFromStep: 65_001}, unknown, "over 5000 steps old"},
		{90_000, 0, &pb.LogState{KeptFromStep: 80_000}, NotRecoverable, "LOG_SPACE"},
		{90_000, 0, &pb.LogState{ScoredStep: 89_000}, NotRecoverable, "scores"},
		{90_000, 85_000, &pb.LogState{KeptFromStep: 80_000, LastGapStep: 80_000}, "recoverable", ""},
	} {
		each.log.On = true
		got := recoverable(&api.RunStatus{
			Step: each.step, Resume: &api.CheckpointStatus{Step: each.proved}, Log: each.log,
			Supervision: &api.Supervision{Spares: 1, MostRedone: 20_000, Replayed: &pb.Point{Attempt: 1, Step: 5}},
		})
		if got.Headline != each.want || !strings.Contains(got.Text, each.says) || (got.Tone == api.Answer_good) != (each.says == "") {
			t.Errorf("at step %d, with %v: %v", each.step, each.log, got)
		}
	}
}
