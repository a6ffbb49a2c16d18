package judge

import (
	"fmt"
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

func TestOneHostsBacklogOfHarmlessCasesTaintsNothing(t *testing.T) {
	t.Parallel()
	s := newSession(t)
	for host := range 2 {
		var backlog []*pb.Evidence
		for step := range uint32(maxHeldWeight / 3) {
			backlog = append(backlog, inquest(1, 1+step, wrongChecker)[3+host])
		}
		s.send(backlog...)
	}
	for i := 0; i < 10 && len(s.spooled) > 0; i++ {
		s.resend()
	}
	if grade := s.certify(&pb.Point{Attempt: 1, Step: maxHeldWeight}); grade != pb.Grade_clean || len(s.spooled) > 0 {
		t.Errorf("the checkpoint is %s, and %d records are held", grade, len(s.spooled))
	}
}

func TestThousandsOfOpenCasesThatEndHarmlessTaintNothing(t *testing.T) {
	t.Parallel()
	const steps = 3 * maxCases
	for _, certifiedFirst := range []bool{true, false} {
		s, saved := newSession(t), &pb.Point{Attempt: 1, Step: steps}
		var alarms, files []*pb.Evidence
		for step := range uint32(steps) {
			records := inquest(1, 1+step, wrongChecker)
			alarms, files = append(alarms, records[0]), append(files, records[3:5]...)
		}
		if certifiedFirst {
			s.certify(saved)
		}
		s.send(alarms...)
		s.certify(saved)
		s.expectOffer("nothing")
		s.send(files...)
		s.expectOffer(fmt.Sprint("1/", steps))
	}
}
