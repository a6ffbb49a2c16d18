package judge

import (
	"slices"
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

func stamped(writtenS float64, records []*pb.Evidence) []*pb.Evidence {
	for _, ev := range records {
		ev.WrittenS = writtenS
	}
	return records
}

// hear has the job learn of the lifted halt.
func (c *chain) hear() *chain {
	halt := c.judge.Lifted()
	c.lineage.Lifts = append(c.lineage.Lifts, &pb.HeardLift{Halt: halt, At: &pb.Point{Attempt: c.lineage.Attempt, Step: c.lineage.Step}})
	return c
}

func TestALiftTrustsNoStepOfTheHaltWheneverItsReportsCome(t *testing.T) {
	for _, reported := range []string{"in time", "by a heartbeat", "late", "never"} {
		for clocks, writtenS := range map[string]float64{"right": liftS - 1, "fast": liftS + 1, "no": 0} {
			t.Run(reported+" with "+clocks+" clocks", func(t *testing.T) {
				s := halted(t)
				job := s.chainFrom("1/49")
				job.train(2, 2)
				during := stamped(writtenS, job.checkpoint())
				switch reported {
				case "by a heartbeat":
					during[0].GetReport().Checkpoint = nil
					s.send(during[0])
				case "in time":
					s.send(during...)
				}
				if s.trust("/saved/1-49"); reported == "late" {
					if last := s.send(during...); clocks == "right" && last[len(last)-1].GetCertificate().GetGrade() != pb.Grade_tainted {
						t.Errorf("a checkpoint of the halt gives %v", last)
					}
				}
				if s.expectOffer("1/49"); s.judge.MarksOn([]*pb.Lineage{job.lineage})[0] == (Mark{}) {
					t.Error("another run may begin from it")
				}
				job.hear().train(3, 4) // Nothing comes of the first of these either.
				s.send(stamped(liftS+2, job.checkpoint())...)
				s.expectOffer("1/49")

				job = s.chainFrom("1/49").hear()
				job.train(5, 5)
				s.send(stamped(liftS+4, job.checkpoint())...)
				if s.expectOffer("5/50"); len(s.spooled) > 0 {
					t.Errorf("%d records are held", len(s.spooled))
				}
			})
		}
	}
}

func TestStepsOfAHaltAreInDoubtEvenWithoutItsChipUntilTheyAreTrusted(t *testing.T) {
	s := halted(t)
	s.trust("/saved/1-49")
	job := s.chainFrom("1/49")
	job.train(2, 2)
	job.lineage.Convicted = []string{chipNamed("h2w0").Serial}
	s.send(job.checkpoint()...)
	s.expectOffer("1/49")
	job.lineage.Step++
	s.send(job.hear().checkpoint()...)
	again, err := s.judge.LiftHalt(s.judge.LiftedHalts()[0].Halt, "ran them again", "", "/saved/2-51")
	if err != nil {
		t.Fatal(err)
	}
	s.judge.Apply(again)
	job.lineage.Step++
	s.send(job.checkpoint()...)
	s.expectOffer("2/52")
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

func TestSlowClocksPutNoRestartBeforeTheLift(t *testing.T) {
	s := halted(t)
	s.trust("/saved/1-49")
	job := s.chainFrom("1/49").hear()
	job.train(2, 2)
	s.send(stamped(2, job.checkpoint())...)
	s.expectOffer("2/50")
}

func TestToHaveHeardOfOneLiftSaysNothingOfTheNext(t *testing.T) {
	s := halted(t)
	s.trust("/saved/1-49")
	job := s.chainFrom("1/49").hear()
	s.send(miss("h3w0", 2, 51)...)
	s.trust("/saved/1-49")
	job.train(3, 3)
	s.send(job.checkpoint()...)
	s.expectOffer("1/49")
}

func TestALiftOfAnEarlierReleaseNeedsNoWordOfTheJobs(t *testing.T) {
	s := halted(t)
	s.trust("/saved/1-49")
	s.ledger[len(s.ledger)-1].GetHaltLifted().Announced = false
	s.failover()
	s.certify(parsePoint("2/50"), parsePoint("1/49"))
	s.expectOffer("2/50")
}

func TestTrustReachesAncestorsWhoseReportsComeAfterTheLift(t *testing.T) {
	s := newSession(t)
	s.certify(parsePoint("1/10"))
	job := s.chainFrom("1/10")
	late := job.train(2, 200)
	s.send(append(job.checkpoint(), miss("h2w0", 200, 210)...)...)
	s.trust("/saved/200-209")
	if s.send(late...); len(slices.Collect(s.judge.Resumable(pb.Grade_clean))) != 2 {
		t.Error("the checkpoint that led to the trusted one stays in doubt")
	}
}

func TestNewsOfALiftThatARestoreHasUndoneSaysNothingOfTheNext(t *testing.T) {
	s := halted(t)
	backup := slices.Clone(s.ledger)
	s.trust("/saved/1-49")
	job := s.chainFrom("1/49").hear()
	s.ledger = backup
	s.failover()
	job.train(2, 2)
	s.mayTrust("/saved/1-49") // Its entry has another time.
	s.send(job.checkpoint()...)
	s.expectOffer("1/49")
	job = s.chainFrom("1/49").hear()
	job.train(3, 3)
	s.send(job.checkpoint()...)
	s.expectOffer("3/50")
}

func TestAnotherServiceDoubtsAHaltsUnreportedStepsToo(t *testing.T) {
	s := halted(t)
	expect := func(l *pb.Lineage, want Mark) {
		t.Helper()
		if inFolder, judged := s.markInFolder(l), s.judge.MarksOn([]*pb.Lineage{l})[0]; inFolder != want || judged != want {
			t.Errorf("the folder says %v, and the judge %v", inFolder, judged)
		}
	}
	expect(s.chainFrom("2/5").lineage, haltedMark) // It began again during the halt.
	during := s.chainFrom("1/49")
	during.train(3, 3)
	s.trust("/saved/1-49")
	expect(during.lineage, haltedMark)
	during.hear().train(4, 4)
	expect(during.lineage, haltedMark)
	after := s.chainFrom("1/49").hear()
	after.train(5, 5)
	expect(after.lineage, Mark{})
}

func TestAMissHaltsTheRunEvenIfNobodyCanBeNamed(t *testing.T) {
	for name, c := range map[string]struct {
		claims string
		halts  bool
	}{
		"two hosts":                  {"h1w0 trained A passed\nh0w0 replayed B passed", true},
		"its neighbour differs too":  {"h1w0 trained A passed\nh0w0 replayed B passed\nh1w1 replayed B passed\nh0w1 replayed C passed", true},
		"two against two":            {"h1w0 trained A passed\nh0w0 replayed B passed\nh2w0 replayed A passed\nh3w0 replayed B passed", true},
		"only a replay is wrong":     {"h1w0 trained A passed\nh0w0 replayed B passed\nh0w1 replayed A passed", false},
		"only a fingerprint differs": {"h1w0 trained GARBLED/B passed\nh0w0 replayed B passed", false},
		"the tally differs":          {"h1w0 trained A passed unconfirmed\nh0w0 replayed B passed", false},
		"the check caught it":        {"h1w0 trained A failed\nh0w0 replayed B passed", false},
		"the check caught a replay":  {"h1w0 trained A passed\nh0w0 replayed B failed", false},
		"the replay is unchecked":    {"h1w0 trained A passed\nh0w0 replayed B", false},
		"no two agree":               {"h1w0 trained A passed\nh0w0 replayed B passed\nh2w0 replayed C passed", false},
		"the witness is named":       {"h1w0 trained A passed\nh2w1 replayed B passed", false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSession(t)
			s.certify(parsePoint("1/49"))
			s.send(inquest(2, 40, wrongChip)...)
			evidence := inquest(2, 50, c.claims)
			s.send(evidence...)
			if s.failover(); (s.judge.Halt() != nil) != c.halts {
				t.Fatalf("the halt is %v", s.judge.Halt())
			}
			if c.halts {
				s.trust("/saved/1-49")
			}
			if again := s.send(evidence...); len(again) > 0 || !s.judge.Settled(evidence[len(evidence)-1]) {
				t.Errorf("the same evidence gives %v, or is not settled", again)
			}
			s.expectOffer("1/49")
		})
	}
}
