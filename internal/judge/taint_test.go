package judge

import (
	"fmt"
	"testing"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// convict has verifiers convict step 50 of attempt 1, which the job does not learn of.
func (s *session) convict() {
	work := &pb.Work{Attempt: 1, Step: 50, Kind: pb.Work_gradient}
	claims := parseClaims(work, "h3w0 trained BAD\nh8w0 replayed GOOD\nh9w0 replayed GOOD")
	s.send(relayed(&pb.CaseFile{Work: work, Claims: claims}, "h8", "h9")...)
}

// reportInChain reports the last step of an attempt, in a run whose attempts each train 100 steps.
func (s *session) reportInChain(attempt uint32, saved bool) {
	r := reportAt(&pb.Point{Attempt: attempt, Step: 100 * attempt})
	for before := max(attempt, maxAncestors+1) - maxAncestors; before < attempt; before++ {
		r.Lineage.Ancestors = append(r.Lineage.Ancestors, &pb.Point{Attempt: before, Step: 100 * before})
	}
	if !saved {
		r.Checkpoint = nil
	}
	s.send(reported(r, "h0", "h1", "h2")...)
}

func TestATaintIsPassedOnThroughAnyNumberOfAttempts(t *testing.T) {
	for _, c := range []struct{ convictedAfter, savesEvery uint32 }{{1, 1}, {40, 1}, {140, 1}, {1, 70}, {40, 70}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s := newSession(t)
			for attempt := uint32(1); attempt <= 140; attempt++ {
				if s.reportInChain(attempt, attempt == 1 || attempt%c.savesEvery == 0); attempt == c.convictedAfter {
					s.convict()
				}
				s.failover()
			}
			for offered := range s.judge.Resumable(pb.Grade_clean) {
				t.Fatalf("%s is offered, though it descends from the convicted step", pointOf(offered))
			}
		})
	}
}

func TestANewJudgeKnowsThatTheJobWentOnFromABadStep(t *testing.T) {
	for attempts := uint32(1); attempts <= 2; attempts++ {
		s := newSession(t)
		s.send(reported(reportAt(&pb.Point{Attempt: 1, Step: 10}), "h0", "h1", "h2")...)
		if s.convict(); s.judge.FirstBad() != nil {
			t.Fatal("a step that the job has not applied counts against it")
		}
		s.reportInChain(attempts, false)
		if s.failover(); pointOf(s.judge.FirstBad()) != (point{1, 50}) {
			t.Errorf("after %d attempts, the first bad step is %v", attempts, s.judge.FirstBad())
		}
	}
}
