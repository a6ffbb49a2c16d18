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

// namedInEitherOrder gives two judges the case that names h1w0 at step 5, and one of step 9 that needs h1w0
// as a witness. The first judge gets them in that order, and the second in the other.
func namedInEitherOrder(t *testing.T, workersKnew bool) (inOrder, reversed bool) {
	work := &pb.Work{Attempt: 1, Step: 9, Kind: pb.Work_update}
	claims := parseClaims(work, "h0w0 trained BAD\nh1w0 trained GOOD\nh2w0 trained GOOD")
	claims[1].Barred = workersKnew
	later := relayed(&pb.CaseFile{Work: work, Claims: claims}, "h6", "h7")
	a, b := newSession(t), newSession(t)
	a.hear(5, "h1w0", "h0w0", "h2w0")
	a.send(later...)
	b.send(later...)
	b.hear(5, "h1w0", "h0w0", "h2w0")
	return a.hasNamed("h0w0"), b.hasNamed("h0w0")
}

func TestAWitnessThatTheWorkersHadConvictedCountsInNeitherOrder(t *testing.T) {
	if inOrder, reversed := namedInEitherOrder(t, true); inOrder || reversed {
		t.Errorf("h0w0 is named: %v in order, and %v reversed", inOrder, reversed)
	}
}

func TestKnownBugOrderMattersIfTheWorkersDidNotKnowOfTheNaming(t *testing.T) {
	inOrder, reversed := namedInEitherOrder(t, false)
	stillOpen(t, inOrder != reversed)
}

func TestARepairOverridesTheWorkersWordOnAWitness(t *testing.T) {
	s := newSession(t)
	s.hear(5, "h1w0", "h0w0", "h2w0")
	s.judge.Repair(s.judge.Verdicts()[0].Id)
	work := &pb.Work{Attempt: 1, Step: 9, Kind: pb.Work_update}
	claims := parseClaims(work, "h0w0 trained BAD\nh1w0 trained GOOD\nh2w0 trained GOOD")
	claims[1].Barred = true
	if s.send(relayed(&pb.CaseFile{Work: work, Claims: claims}, "h6", "h7")...); !s.hasNamed("h0w0") {
		t.Error("h0w0 is not named")
	}
}

func TestARelayThatIsNamedForALaterStepStillCountsInALinksCaseThatComesLate(t *testing.T) {
	chip := func(host string) *pb.Chip { return parseClaims(&pb.Work{}, host+"w0 trained GOOD")[0].Chip }
	link := func(step uint32, far string) *pb.Link {
		return &pb.Link{
			At: &pb.Point{Attempt: 1, Step: step}, ReceiverChosen: &pb.Point{Attempt: 1, Step: step - 1},
			Sender: chip("h0"), Receiver: chip(far), Sent: "GOOD", Arrived: "BAD",
		}
	}
	work := &pb.Work{Attempt: 1, Step: 6, Kind: pb.Work_message, Inputs: "GOOD"}
	file := &pb.CaseFile{Work: work, Links: []*pb.Link{link(6, "h3"), link(4, "h2"), link(2, "h1")}}
	s := newSession(t)
	s.hear(905, "h2w0", "h4w0", "h5w0")
	s.send(relayed(file, "h6", "h7")...)
	if suspects := s.judge.Suspicions(); len(suspects) != 1 || suspects[0].Host != "h0" || s.hasNamed("h0w0") {
		t.Errorf("h0 must be the lone suspect, and not named; the suspects are %v", suspects)
	}
}

func TestALinkToANamedChipCountsAgainAfterItsRepair(t *testing.T) {
	for repaired, want := range map[bool]int{true: 1, false: 0} {
		s := newSession(t)
		if s.send(inquest(1, 2, wrongChip)...); repaired {
			s.judge.Repair(s.judge.Verdicts()[0].Id)
		}
		s.send(relayed(parseLinks("h3w0 h4w0 2/12 receiver 2/7\nh3w0 h2w1 2/7 receiver 2/5\nh3w0 h0w0 2/5", nil), "h0", "h1")...)
		if got := s.judge.Suspicions(); len(got) != want {
			t.Errorf("repaired: %v; the suspicions are %v", repaired, got)
		}
	}
}

// stillOpen marks an expected failure. It stands in for fixture.StillOpen, whose package imports this one.
func stillOpen(t *testing.T, shows bool) {
	t.Helper()
	if !shows {
		t.Error("the bug is gone: make the test require that, and delete its line in the known issues")
	}
}
