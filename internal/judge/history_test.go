package judge

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// answers lists all that the judge holds against each checkpoint.
func answers(j *Judge) (all []string) {
	wentBackPast := j.wentBackPast()
	for c := range j.Checkpoints() {
		all = append(all, fmt.Sprint(c.Path, c.Grade, c.Dispute, c.Doubt, wentBackPast(&c)))
	}
	return append(all, fmt.Sprint(pointOf(j.FirstBad())))
}

func TestLineagesThatAreCutShortGiveTheAnswersOfWholeOnes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		whole, cut := New("run", nil), New("run", nil)
		ledger := screenedLedger(random, 300)
		if c := ledger[1].GetCertificate(); seed%4 == 1 {
			ledger = append(ledger, &pb.Entry{Body: &pb.Entry_Taint{Taint: &pb.Taint{FirstBad: &pb.Point{Attempt: c.Attempt, Step: c.Step}}}})
		} else if seed%4 == 2 {
			ledger = append(ledger, &pb.Entry{Body: &pb.Entry_Case{Case: &pb.Case{Work: &pb.Work{Attempt: c.Attempt, Step: c.Step}, Contested: true}}})
		}
		endWhole, endCut := whole.Batch(), cut.Batch()
		for _, e := range ledger {
			whole.Apply(e)
			if e = proto.CloneOf(e); len(e.GetCertificate().GetAncestors()) >= maxAncestors {
				c := e.GetCertificate()
				c.FirstAttempt, c.Ancestors = c.Ancestors[0].Attempt, c.Ancestors[len(c.Ancestors)-maxAncestors:]
			} else if l := e.GetHaltLifted(); l != nil {
				l.TrustedSteps = l.TrustedSteps[max(0, len(l.TrustedSteps)-maxAncestors-1):]
			}
			cut.Apply(e)
		}
		endWhole()
		endCut()
		got := answers(cut)
		for i, want := range answers(whole) {
			if got[i] != want {
				t.Fatalf("seed %d: got %s, want %s", seed, got[i], want)
			}
		}
	}
}

// chain is a job that trains one step in each attempt.
type chain struct {
	*session
	lineage *pb.Lineage
}

func (s *session) chainFrom(at string) *chain { return &chain{s, reportAt(parsePoint(at)).Lineage} }

// train goes through some attempts, and returns the reports that workers would spool for their ancestors' sake.
func (c *chain) train(first, last uint32) (reports []*pb.Evidence) {
	for attempt, l := first, c.lineage; attempt <= last; attempt++ {
		if l.Ancestors = append(l.Ancestors, &pb.Point{Attempt: l.Attempt, Step: l.Step}); len(l.Ancestors) == maxAncestors {
			l.FirstAttempt = l.Ancestors[0].Attempt
		}
		l.Ancestors = l.Ancestors[max(0, len(l.Ancestors)-maxAncestors):]
		if l.Attempt = attempt; attempt%(maxAncestors/2) == 0 {
			reports = append(reports, reported(&pb.Report{Lineage: l, Hosts: 4, Chips: 8}, "h0", "h1")...)
		}
		l.Step++
	}
	return reports
}

func (c *chain) checkpoint() []*pb.Evidence {
	r := reportAt(&pb.Point{Attempt: c.lineage.Attempt, Step: c.lineage.Step})
	r.Lineage = c.lineage
	return reported(r, "h0", "h1", "h2")
}

func (s *session) offer() string {
	for c := range s.judge.Resumable(pb.Grade_clean) {
		return fmt.Sprint(c.Attempt, "/", c.Step)
	}
	return "nothing"
}

func (s *session) expectOffer(want string) {
	s.Helper()
	if got := s.offer(); got != want {
		s.Errorf("%s is offered, want %s", got, want)
	}
}

// markInFolder is what the service of another run finds against a state.
func (s *session) markInFolder(l *pb.Lineage) Mark {
	var read Distrust
	if data, _ := json.Marshal(s.judge.Distrust()); json.Unmarshal(data, &read) != nil {
		s.Fatalf("cannot read %s", data)
	}
	return read.MarkOn(l)
}

func TestFindingsReachExactlyTheirDescendantsThroughManyAttempts(t *testing.T) {
	for name, find := range map[string]func(*session){
		"conviction": (*session).convict,
		"alarm":      func(s *session) { s.send(inquest(1, 50, wrongChip)[0]) },
		"halt": func(s *session) {
			s.judge.Apply(&pb.Entry{Body: &pb.Entry_Halt{Halt: &pb.Halt{Claims: parseClaims(&pb.Work{Attempt: 1, Step: 101}, wrongChip)}}})
			lifted, _ := s.judge.LiftHalt(s.judge.HaltID(), "note", "", "/saved/1-10")
			s.judge.Apply(lifted)
		},
	} {
		for from, offer := range map[string]string{"1/100": "1/10", "1/10": "200/209"} {
			t.Run(name+" and a job from "+from, func(t *testing.T) {
				s := newSession(t)
				s.certify(parsePoint("1/10"))
				s.certify(parsePoint("1/100"))
				find(s)
				job := s.chainFrom(from).hear()
				late := job.train(2, 200)
				s.send(job.checkpoint()...)
				s.expectOffer("1/10") // Nothing shows yet what the job went on from.
				if s.markInFolder(job.lineage) == (Mark{}) {
					t.Error("across a gap, other runs find nothing against it")
				}
				slices.Reverse(late)
				s.send(late...)
				s.expectOffer(offer)
				if mark := s.markInFolder(job.lineage); (mark == Mark{}) != (from == "1/10") || len(s.spooled) > 0 {
					t.Errorf("other runs find %+v, and %d records are held", mark, len(s.spooled))
				}
			})
		}
	}
}

func TestTheFirstBadStepDoesNotMove(t *testing.T) {
	s := newSession(t)
	job := s.chainFrom("1/40")
	job.lineage.Grade, job.lineage.FirstBad = pb.Grade_tainted, parsePoint("1/30")
	for _, attempts := range [][2]uint32{{2, 10}, {11, 70}, {71, 200}} {
		job.train(attempts[0], attempts[1])
		if s.send(job.checkpoint()...); pointOf(s.judge.FirstBad()) != (point{1, 30}) {
			t.Errorf("at attempt %d, the first bad step is %v", attempts[1], s.judge.FirstBad())
		}
	}
}

func TestAConvictionInsideAGapHoldsBackWhatFollowsUntilTheGapIsFilled(t *testing.T) {
	for step, offer := range map[uint32]string{59: "1/10", 60: "200/209"} { // The job threw the second away.
		s := newSession(t)
		s.certify(parsePoint("1/10"))
		job := s.chainFrom("1/10")
		lost := job.train(2, 200)
		s.send(stamped(1, inquest(50, step, wrongChip))...)
		s.send(job.checkpoint()...)
		if s.expectOffer("1/10"); !s.markInFolder(job.lineage).Disputed {
			t.Error("other runs find nothing against it")
		}
		s.send(lost...)
		s.expectOffer(offer)
	}
}

func TestTheGapsThatAnEarlierReleasesRepairsLeftWithdrawNothing(t *testing.T) {
	s := newSession(t)
	job := s.chainFrom("1/10")
	job.train(2, 200)
	s.send(inquest(50, 60, wrongChip)...)
	s.send(job.checkpoint()...)
	s.expectOffer("200/209")
}
