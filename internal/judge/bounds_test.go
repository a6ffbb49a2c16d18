package judge

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// inquest returns the records of a whole inquest: the claims, then five copies of the case file.
func inquest(attempt, step uint32, lines string) []*pb.Evidence {
	work := &pb.Work{Attempt: attempt, Step: step, Kind: pb.Work_gradient, Inputs: fmt.Sprintf("%032x", step)}
	h := &pb.CaseFile{Work: work, Claims: parseClaims(work, lines)}
	return append(ownClaims(h.Claims), relayed(h, "h0", "h1", "h2", "h3", "h4")...)
}

const (
	wrongChip     = "h2w1 trained BAD failed\nh0w0 replayed GOOD passed\nh1w0 replayed GOOD passed"
	secondWrong   = "h3w1 trained BAD failed\nh0w0 replayed GOOD passed\nh1w0 replayed GOOD passed"
	wrongChecker  = "h2w1 trained GOOD failed\nh0w0 replayed GOOD passed\nh1w0 replayed GOOD passed"
	noTwoAgreeing = "h2w1 trained A\nh0w0 replayed B\nh1w0 replayed C"
)

func (s *session) certify(at *pb.Point, ancestors ...*pb.Point) pb.Grade {
	r := reportAt(at)
	r.Lineage.Ancestors = ancestors
	s.send(reported(r, "h0", "h1", "h2")...)
	return s.judge.checkpoints.byKey[keyOfReport(r)].Grade
}

// TestAFloodOfClaimsHidesNoSecondFaultyChip has a dispute in every step. The workers always report `clean`, so the grades are the
// judge's own.
func TestAFloodOfClaimsHidesNoSecondFaultyChip(t *testing.T) {
	const steps = 3000
	for _, flood := range []struct {
		name, claims string
		repair       bool
		grade        pb.Grade
		named        int
	}{
		{"a wrong chip is left in", wrongChip, false, pb.Grade_tainted, 1},
		{"every step is repaired", wrongChip, true, pb.Grade_clean, 1},
		{"a checker raises false alarms", wrongChecker, false, pb.Grade_clean, 0},
		{"the job is not deterministic", noTwoAgreeing, false, pb.Grade_tainted, 0},
	} {
		t.Run(flood.name, func(t *testing.T) {
			s, attempt, halfway := newSession(t), uint32(1), 0
			var ancestors []*pb.Point
			for step := uint32(1); step <= steps; step++ {
				for _, ev := range inquest(attempt, step, flood.claims) {
					s.send(ev)
				}
				if flood.repair {
					ancestors = append(ancestors[max(0, len(ancestors)-maxAncestors+1):], &pb.Point{Attempt: attempt, Step: step - 1})
					attempt++
				}
				if step%200 == 0 {
					if grade := s.certify(&pb.Point{Attempt: attempt, Step: step}, slices.Clone(ancestors)...); grade != flood.grade {
						t.Fatalf("checkpoint %d is %s", step, grade)
					}
				}
				if step == steps/2 {
					halfway = len(s.ledger)
				}
			}
			late, size := s.ledger[halfway:], 0
			for _, e := range late {
				size += proto.Size(e)
			}
			t.Logf("the second half cost %.3f entries and %d bytes a step", float64(len(late))/(steps/2), size/(steps/2))
			if len(late) > steps/2/10 || size > steps/2*150 {
				t.Errorf("%d steps cost %d entries of %d bytes", steps/2, len(late), size)
			}
			if len(s.spooled) > 0 || s.judge.Held() > 0 || len(s.judge.Verdicts()) != flood.named {
				t.Errorf("%d records and %d cases are held, and %d chips named", len(s.spooled), s.judge.Held(), len(s.judge.Verdicts()))
			}

			s.failover()
			s.send(inquest(attempt, steps+1, secondWrong)...)
			if len(s.judge.Verdicts()) != flood.named+1 {
				t.Error("the flood hid a second faulty chip")
			}
			if grade := s.certify(&pb.Point{Attempt: attempt, Step: steps + 1}); grade != pb.Grade_tainted {
				t.Errorf("the checkpoint after the second chip's error is %s", grade)
			}
		})
	}
}

func TestAlarmsThatDoNotFitAreNotPassed(t *testing.T) {
	s := newSession(t)
	const alarms = 2*maxHeldWeight + 100
	var batch []*pb.Evidence
	for attempt := uint32(1); attempt <= alarms; attempt++ {
		if batch = append(batch, inquest(attempt, 5, wrongChip)[0]); len(batch) == 4096 || attempt == alarms {
			s.send(batch...)
			batch, s.spooled = nil, nil
			if s.judge.inbox.weight > maxHeldWeight || len(s.judge.Cases()) > maxCases {
				t.Fatalf("%d claims are held, and %d cases kept", s.judge.inbox.weight, len(s.judge.Cases()))
			}
		}
	}
	for _, attempt := range []uint32{1, maxBudget + 1, maxHeldWeight, alarms} {
		if grade := s.certify(&pb.Point{Attempt: attempt, Step: 5}); grade == pb.Grade_clean {
			t.Errorf("the alarm of attempt %d was forgotten", attempt)
		}
	}
}

func TestAnOpenCaseWhoseClaimsAreForgottenHoldsItsStepUntilItEnds(t *testing.T) {
	// The last case file finds another fingerprint harmless than the alarm had.
	for claims, offer := range map[[2]string]string{
		{wrongChip, wrongChip}: "nothing", {wrongChecker, wrongChecker}: "1/5", {wrongChip, wrongChecker}: "nothing",
	} {
		s := newSession(t)
		s.judge.cases.budget, s.judge.cases.budgetLimit = 2*maxCases, 2*maxCases
		for attempt := uint32(1); attempt <= maxCases+1; attempt++ {
			s.send(inquest(attempt, 5, claims[0])[0])
		}
		if grade := s.certify(&pb.Point{Attempt: 1, Step: 5}); grade != pb.Grade_pending || len(s.judge.Cases()) != maxCases {
			t.Errorf("the checkpoint is %s, and %d cases are kept", grade, len(s.judge.Cases()))
		}
		s.send(inquest(1, 5, claims[1])[3:5]...)
		s.expectOffer(offer)
	}
}

func TestTheLastCleanCheckpointOutlivesAnyNumberOfTaintedOnes(t *testing.T) {
	s := newSession(t)
	s.certify(&pb.Point{Attempt: 1, Step: 1})
	s.send(inquest(1, 2, wrongChip)...)
	for step := uint32(2); step < maxCheckpoints+10; step++ {
		s.certify(&pb.Point{Attempt: 1, Step: step})
	}
	if again := s.send(reported(reportAt(&pb.Point{Attempt: 1, Step: 2}), "h0", "h1", "h2")...); len(again) > 0 || len(s.spooled) > 0 {
		t.Errorf("late reports of a forgotten checkpoint gave %v, and %d are held", again, len(s.spooled))
	}
	all, clean := slices.Collect(s.judge.Checkpoints()), slices.Collect(s.judge.Resumable(pb.Grade_clean))
	if len(all) != maxCheckpoints || len(clean) != 1 || clean[0].Step != 1 {
		t.Errorf("%d checkpoints are kept, and these are clean: %v", len(all), clean)
	}
}

func TestProgressCostsTheLedgerNothing(t *testing.T) {
	s := newSession(t)
	for _, step := range []uint32{50, 150, 100} {
		r := reportAt(&pb.Point{Attempt: 1, Step: step})
		r.Checkpoint = nil
		records := reported(r, "h1", "h0")
		records[0].Dropped = step / 50
		s.send(records...)
	}
	if len(s.ledger) != 1 || s.judge.Facts().GetChips() != 8 || len(s.spooled) > 0 || s.judge.Progress().Step != 150 {
		t.Errorf("ledger %v, %d held, progress %v", s.ledger, len(s.spooled), s.judge.Progress())
	}
	hosts := slices.SortedFunc(s.judge.Hosts(), func(a, b Host) int { return strings.Compare(a.Name, b.Name) })
	if want := []Host{{"h0", 1, 150, 0}, {"h1", 1, 150, 3}}; !slices.Equal(hosts, want) {
		t.Errorf("hosts are %v", hosts)
	}
}

// BenchmarkReports is the work for one host's report of a checkpoint of 64 files.
func BenchmarkReports(b *testing.B) {
	for _, hosts := range []int{16, 16384} {
		b.Run(fmt.Sprint(hosts, " hosts"), func(b *testing.B) {
			s := newSession(b)
			senders := make([]*pb.Chip, hosts)
			for i := range senders {
				senders[i] = chipNamed(fmt.Sprintf("h%dw0", i))
			}
			var r *pb.Report
			for i := 0; b.Loop(); i++ {
				if i%hosts == 0 {
					r = reportAt(&pb.Point{Attempt: 1, Step: uint32(i / hosts)})
					r.Checkpoint.Files = slices.Repeat(r.Checkpoint.Files, 64)
				}
				s.send(&pb.Evidence{Run: "run", Sender: senders[i%hosts], Body: &pb.Evidence_Report{Report: r}})
			}
		})
	}
}

// BenchmarkTakeOver applies the stream of a 40-day run with 100 namings.
func BenchmarkTakeOver(b *testing.B) {
	s, size := newSession(b), 0
	for i := range uint32(2880) {
		r := reportAt(&pb.Point{Attempt: 1 + i/29, Step: 200 * i})
		r.Checkpoint.Files = slices.Repeat(r.Checkpoint.Files, 64)
		s.send(reported(r, "h0", "h1", "h2")...)
		if i%29 == 28 {
			s.send(inquest(1+i/29, 200*i+1, fmt.Sprintf("h%dw1", 10+i)+wrongChip[4:])...)
		}
	}
	for _, e := range s.ledger {
		size += proto.Size(e)
	}
	for b.Loop() {
		s.failover()
	}
	b.ReportMetric(float64(size)/(1<<20), "MiB/stream")
}

// A node may answer when it has applied only part of a proposal.
func TestACaseFileThatWasLetGoStaysSettled(t *testing.T) {
	s := newSession(t)
	s.judge.cases.budget = 1
	first, second := inquest(1, 6, noTwoAgreeing), inquest(1, 7, noTwoAgreeing)
	s.send(first[0])
	s.certify(&pb.Point{Attempt: 1, Step: 1})
	for _, ev := range append(first[3:], second[0]) {
		if err := s.judge.Submit(ev); err != nil {
			t.Fatal(err)
		}
	}
	for _, e := range s.judge.Propose() {
		s.judge.Apply(e)
		if !s.judge.Settled(second[3]) {
			t.Fatalf("the case file of step 7 is not settled after %v", e)
		}
	}
}

func TestALateTaintReachesPastTheAncestorsThatACertificateLists(t *testing.T) {
	s := newSession(t)
	var ancestors []*pb.Point
	for attempt := uint32(1); attempt <= 2*maxAncestors; attempt++ {
		at := &pb.Point{Attempt: attempt, Step: 10 * attempt}
		r := reportAt(at)
		r.Lineage.Ancestors = ancestors[max(0, len(ancestors)-maxAncestors):]
		s.send(reported(r, "h0", "h1", "h2")...)
		ancestors = append(ancestors, at)
	}
	late := reportAt(ancestors[0])
	late.Lineage.Grade = pb.Grade_tainted
	s.send(reported(late, "h3")...)
	for c := range s.judge.Resumable(pb.Grade_clean) {
		t.Fatalf("%s is still offered", c.Path)
	}
}
