package judge

import (
	"testing"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// suspicion returns the evidence of a case with a lone suspect.
func suspicion(attempt, step uint32, chip string) []*pb.Evidence {
	work := &pb.Work{Attempt: attempt, Step: step, Kind: pb.Work_exchange}
	return relayed(&pb.CaseFile{Work: work, Suspects: []*pb.Chip{chipNamed(chip)}}, "h0", "h1")
}

// flooded returns a run whose first attempt has used up the budget of cases.
func flooded(t *testing.T) *session {
	s := newSession(t)
	s.certify(parsePoint("2/10"))
	for step := range uint32(maxBudget + 10) {
		s.send(inquest(1, 1+step, wrongChip)...)
	}
	return s
}

func TestAFloodHidesNoLoneSuspect(t *testing.T) {
	for _, attempt := range []uint32{1, 3} { // The first is spoiled already.
		s := flooded(t)
		for step := range uint32(5) {
			for _, ev := range suspicion(attempt, 1000+step, "h5w0") {
				s.send(ev)
			}
		}
		if all := s.judge.Suspicions(); len(all) != 1 || all[0].Host != "h5" {
			t.Errorf("in attempt %d, want one suspicion for all five cases, got %v", attempt, all)
		}
	}
}

func TestALateAlarmHoldsItsCheckpointsBackAfterAFlood(t *testing.T) {
	s, records := flooded(t), inquest(2, 5, wrongChecker)
	s.send(records[0])
	s.expectOffer("nothing")
	s.send(records...)
	s.expectOffer("2/10")
}
