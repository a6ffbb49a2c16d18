package judge

import (
	"slices"
	"testing"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// hear sends the case file in which two witnesses outvote a chip.
func (s *session) hear(step uint32, accused, first, second string) {
	work := &pb.Work{Attempt: 1, Step: step, Kind: pb.Work_gradient}
	claims := parseClaims(work, accused+" trained BAD failed\n"+first+" replayed GOOD passed\n"+second+" replayed GOOD passed")
	s.send(relayed(&pb.CaseFile{Work: work, Claims: claims}, "h6", "h7")...)
}

func (s *session) hasNamed(chip string) bool {
	return slices.ContainsFunc(s.judge.Verdicts(), func(v *pb.Verdict) bool { return v.Chip == chip })
}

func TestARepairedChipIsAWitnessAgain(t *testing.T) {
	s := newSession(t)
	s.hear(30, "h1w0", "h0w0", "h2w0")
	s.judge.Repair(s.judge.Verdicts()[0].Id)
	s.hear(50, "h2w0", "h0w0", "h1w0")
	if !s.hasNamed("h2w0") {
		t.Error("h2w0 is not named")
	}
}

func TestAWitnessThatFailsLaterStillCountsInACaseThatComesLate(t *testing.T) {
	s := newSession(t)
	s.hear(905, "h1w0", "h2w0", "h5w0")
	s.hear(5, "h0w0", "h1w0", "h2w0")
	if !s.hasNamed("h0w0") {
		t.Error("h0w0 is not named")
	}
}
