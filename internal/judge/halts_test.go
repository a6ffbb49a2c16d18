package judge

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/pb"
)

const liftS = 1000

// miss returns the evidence of a wrong result that passed the self-check.
func miss(chip string, attempt, step uint32) []*pb.Evidence {
	return inquest(attempt, step, chip+" trained BAD passed\nh0w0 replayed GOOD passed\nh1w0 replayed GOOD passed")
}

// halted returns a run with a checkpoint at step 49, and a halt for h2w0 at step 50.
func halted(t *testing.T) *session {
	s := newSession(t)
	s.certify(parsePoint("1/49"))
	s.send(miss("h2w0", 1, 50)...)
	return s
}

func (s *session) trust(path string) {
	s.Helper()
	e, err := s.judge.LiftHalt(s.judge.HaltID(), "note", "", path)
	if err != nil {
		s.Fatal(err)
	}
	e.Time = timestamppb.New(time.Unix(liftS, 0))
	s.ledger = append(s.ledger, e)
	s.failover()
}

func stamped(beganS, writtenS float64, records []*pb.Evidence) []*pb.Evidence {
	for _, ev := range records {
		ev.BeganS, ev.WrittenS = beganS, writtenS
	}
	return records
}

func TestALiftTrustsNoStepOfTheHaltWheneverItsReportsCome(t *testing.T) {
	for _, reported := range []string{"in time", "by a heartbeat", "late", "never", "by the next job"} {
		t.Run(reported, func(t *testing.T) {
			s := halted(t)
			job := s.chainFrom("1/49")
			job.train(2, 2)
			during := stamped(1, liftS-1, job.checkpoint())
			switch reported {
			case "by a heartbeat":
				during[0].GetReport().Checkpoint = nil
				s.send(during[0])
			case "in time":
				s.send(during...)
			}
			if s.trust("/saved/1-49"); reported == "late" {
				if last := s.send(during...); last[len(last)-1].GetCertificate().GetGrade() != pb.Grade_tainted {
					t.Errorf("a checkpoint of the halt gives %v", last)
				}
			}
			beganS := map[bool]float64{true: 1, false: liftS + 1}[reported == "never"]
			job.train(3, 3)
			after := stamped(beganS, liftS+2, job.checkpoint())
			if reported == "by the next job" {
				after[0].ResumedFrom, after[0].ResumedBeganS = parsePoint("2/50"), 1
			}
			s.send(after...)
			s.expectOffer("1/49")

			job = s.chainFrom("1/49")
			job.train(4, 4)
			s.send(stamped(liftS+3, liftS+4, job.checkpoint())...)
			if s.expectOffer("4/50"); len(s.spooled) > 0 {
				t.Errorf("%d records are held", len(s.spooled))
			}
		})
	}
}

func TestAJobGoesOnThroughALiftOnlyWithoutTheChip(t *testing.T) {
	for offer, named := range map[string][]*pb.Chip{"2/50": nil, "1/49": {chipNamed("h2w0")}} {
		s := halted(t)
		s.trust("/saved/1-49")
		job := s.chainFrom("1/49")
		job.train(2, 2)
		job.lineage.Convicted = []string{chipNamed("h2w0").Serial}
		reports := stamped(1, liftS+1, job.checkpoint())
		for _, ev := range reports {
			ev.GetReport().Named = named
		}
		s.send(reports...)
		s.expectOffer(offer)
	}
}

func TestALiftCoversOnlyTheMissesThatItsOperatorSaw(t *testing.T) {
	s := halted(t)
	first := s.judge.HaltID()
	if s.send(miss("h2w0", 1, 51)...); s.judge.HaltID() != first {
		t.Error("the same chip has halted the run twice")
	}
	s.send(miss("h3w0", 1, 52)...)
	if _, err := s.judge.LiftHalt(first, "note", "", ""); err == nil {
		t.Error("the second chip's miss is lifted with the first")
	}
	if reason := s.judge.Halt().Reason; !strings.Contains(reason, "h2w0") || !strings.Contains(reason, "h3w0") {
		t.Errorf("the halt says %q", reason)
	}
	s.trust("/saved/1-49")
	if s.send(append(miss("h2w0", 1, 50), miss("h3w0", 1, 52)...)...); s.judge.Halt() != nil {
		t.Error("old evidence has undone the lift")
	}
}

func TestACheckpointFromBeforeAMissKeepsItsGradeIfItsReportsAreLate(t *testing.T) {
	s := halted(t)
	if grade := s.certify(parsePoint("1/40")); grade != pb.Grade_clean {
		t.Errorf("it is %s", grade)
	}
	s.expectOffer("nothing")
	s.trust("/saved/1-40")
	s.expectOffer("1/40")
}

func TestNoChipOfARacyJobIsNamedAheadOfItsReports(t *testing.T) {
	for racy, want := range map[bool]int{true: 0, false: 1} {
		s, records := newSession(t), inquest(1, 250, "h2w0 trained A\nh0w0 replayed B\nh1w0 replayed B")
		records[len(records)-1].GetCaseFile().NotDeterministic = racy // All copies share it.
		for _, ev := range append(records[3:], records[:3]...) {
			s.send(ev)
		}
		if got := s.judge.Verdicts(); len(got) != want || len(s.spooled) > 0 {
			t.Errorf("racy: %v; the verdicts are %v, and %d records are held", racy, got, len(s.spooled))
		}
	}
}

func TestOneSlowClockPutsNoRestartBeforeTheLift(t *testing.T) {
	if got := offerAfterRestart(t, 1); got != "2/50" {
		t.Errorf("%s is offered", got)
	}
}

// offerAfterRestart has a job restart after a lift and save 2/50, on three hosts of which some have slow clocks.
func offerAfterRestart(t *testing.T, slow int) string {
	s := halted(t)
	s.trust("/saved/1-49")
	job := s.chainFrom("1/49")
	job.train(2, 2)
	reports := stamped(liftS+1, liftS+2, job.checkpoint())
	stamped(1, 2, reports[3-slow:])
	s.send(reports...)
	return s.offer()
}
