package judge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// savedIn returns three hosts' reports of a screened checkpoint, which descends from all earlier attempts.
func savedIn(attempt uint32, launch *pb.Launch) []*pb.Evidence {
	r := reportAt(&pb.Point{Attempt: attempt, Step: 10 * attempt})
	for before := uint32(1); before < attempt; before++ {
		r.Lineage.Ancestors = append(r.Lineage.Ancestors, &pb.Point{Attempt: before, Step: 10 * before})
	}
	r.Lineage.Grade = pb.Grade_screened
	reports := reported(r, "h0", "h1", "h2")
	for _, ev := range reports {
		ev.Launch = proto.CloneOf(launch)
	}
	return reports
}

// accuse has another run name a chip.
func (s *session) accuse(name string) {
	id := IDOf(chipNamed(name).Host, chipNamed(name).Serial)
	s.judge.Heed(func(chip ChipID, _ time.Time) string { return map[ChipID]string{id: name}[chip] })
	s.judge.HeedAnyAccused(func(time.Time) string { return name })
	s.judge.Reconsider([]ChipID{id})
	s.judge.ReconsiderUnheardStarts()
}

// doubted returns, by attempt, whether its checkpoint is in doubt.
func (s *session) doubted() map[uint32]bool {
	all := map[uint32]bool{}
	for c := range s.judge.Checkpoints() {
		all[c.Attempt] = c.Doubt.Reason != ""
	}
	return all
}

// The model knows each attempt's chips. Launches have several attempts and list their chips in parts, and one that
// hung may go on after its successor.
func TestLostRecordsOnlyWidenDoubtsAndWithoutLossTheyAreExact(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2000) {
		random, s, isLossy := rand.New(rand.NewPCG(seed, 2)), newSession(t), seed%2 == 1
		lost := func() bool { return isLossy && random.IntN(3) == 0 }
		type start struct {
			first, last uint32
			chips       []string
		}
		var starts []*start
		truth, ancestors := map[uint32]bool{}, map[uint32][]*pb.Point{}
		for attempt := uint32(1); attempt <= 8; attempt++ {
			if attempt == 1 || random.IntN(3) > 0 {
				chips := []string{"h0w0", "h1w0", fmt.Sprintf("h%dw0", 2+random.IntN(8))}
				random.Shuffle(3, func(a, b int) { chips[a], chips[b] = chips[b], chips[a] })
				starts = append(starts, &start{attempt, attempt - 1, chips})
			}
			by := starts[len(starts)-1]
			if by.first < attempt && lost() {
				by = starts[random.IntN(len(starts))]
			}
			if by.last > 0 {
				ancestors[attempt] = append(slices.Clone(ancestors[by.last]), &pb.Point{Attempt: by.last, Step: 10 * by.last})
			}
			truth[attempt] = truth[by.last] || slices.Contains(by.chips, "h5w0")
			by.last = attempt
			reports, isMoved := savedIn(attempt, nil), lost() // A later start reports what it moves aside, without a launch.
			for i, ev := range reports {
				if ev.GetReport().Lineage.Ancestors = ancestors[attempt]; lost() {
					i = 0 // Another host with the first part stands in.
				}
				if !isMoved {
					ev.Launch = launchOn(by.first, by.chips[i:i+1])
					ev.Launch.ChipCount = 3
				}
			}
			if !lost() {
				s.send(reports...)
			}
		}
		for range 2 {
			s.accuse("h5w0")
			doubted := s.doubted()
			for attempt, isDoubted := range doubted {
				if isDoubted != truth[attempt] && (!isLossy || !isDoubted) || !isLossy && len(doubted) != 8 {
					t.Fatalf("seed %d: in doubt are %v, and the chip led to %v", seed, doubted, truth)
				}
			}
			s.failover()
		}
	}
}

func TestAnEarlierReleasesListIsWholeOnlyWithAsManyChipsAsItsCertificate(t *testing.T) {
	var names []string
	for i := range 2 * chipsPerPart {
		names = append(names, fmt.Sprintf("h%dw0", i))
	}
	s, reports := newSession(t), savedIn(1, launchOn(1, names[:chipsPerPart]))
	for _, ev := range reports {
		ev.GetReport().Chips, ev.GetReport().ChipsCounted = 2*chipsPerPart, 2*chipsPerPart
	}
	for _, e := range s.send(reports...) {
		if c := e.GetCertificate(); c != nil {
			c.Launch = nil
		}
	}
	s.failover()
	if s.accuse("h9999w0"); !s.doubted()[1] {
		t.Error("half of the list is enough")
	}
	if s.send(savedIn(1, launchOn(1, names[chipsPerPart:]))...); s.doubted()[1] {
		t.Error("the whole list is not enough")
	}
}

func TestALargerStartThatMovesACheckpointSaysNothingOfItsLaunchsSize(t *testing.T) {
	s := newSession(t)
	s.send(savedIn(1, launchOn(1, []string{"h0w0"}))...)
	for _, ev := range savedIn(1, nil) {
		r := ev.GetReport()
		r.Chips, r.ChipsCounted, r.Checkpoint.Path = 2*chipsPerPart, 2*chipsPerPart, "/saved/replayaudit-previous/step-10/1-10"
		s.send(ev)
	}
	for _, e := range s.ledger { // As an earlier release wrote them.
		if c := e.GetCertificate(); c != nil {
			c.Launch = nil
		}
	}
	s.failover()
	if s.accuse("h9999w0"); s.judge.Doubtful().Checkpoints > 0 {
		t.Error(s.judge.Doubtful().Newest.Doubt.Reason)
	}
}

func TestACertificateWaitsAMomentForTheRestOfItsList(t *testing.T) {
	for _, restComes := range []bool{true, false} {
		s, part := newSession(t), launchOn(1, []string{"h0w0"})
		part.ChipCount = 2
		s.accuse("h5w0")
		if s.send(savedIn(1, part)...); len(s.doubted()) > 0 {
			t.Fatal("it did not wait")
		}
		if restComes {
			s.send(savedIn(1, launchOn(1, []string{"h1w0"}))...)
		}
		for s.judge.Tick() {
			s.send()
		}
		if isDoubted, isListed := s.doubted()[1]; !isListed || isDoubted == restComes {
			t.Errorf("with the rest: %t; in doubt are %v", restComes, s.doubted())
		}
	}
}

func TestNoChipTookPartInTheCheckpointThatARunBeganFrom(t *testing.T) {
	for name, mark := range map[string]func(*pb.Report){
		"said by its report": func(r *pb.Report) { r.Checkpoint.Given = r.Lineage.Attempt == 1 },
		"not audited":        func(r *pb.Report) { r.Lineage.TakenAsGiven = true },
	} {
		s := newSession(t)
		s.accuse("h5w0")
		for _, ev := range slices.Concat(savedIn(1, nil), savedIn(2, launchOn(2, []string{"h0w0"})), savedIn(3, nil)) {
			mark(ev.GetReport())
			s.send(ev)
		}
		if d := s.doubted(); len(d) != 3 || d[1] || d[2] || !d[3] {
			t.Errorf("%s: in doubt are %v", name, d)
		}
	}
}

func TestAChipHasNoStepsToReplayInAStartThatItSatOut(t *testing.T) {
	for second, want := range map[string][]uint32{"h7w0": {1, 3}, "h2w1": {1, 2, 3}, "h7w0=sn-h2w0": {1, 2, 3}, "": {1, 2, 3}} {
		s := newSession(t)
		for i, chip := range []string{"h2w0", second, "h2w0"} {
			if attempt := uint32(i + 1); chip != "" {
				s.send(savedIn(attempt, launchOn(attempt, []string{"h0w0", chip}))...)
			} else {
				s.send(savedIn(attempt, nil)...)
			}
		}
		s.send(suspicion(3, 31, "h2w0")...)
		var got []uint32
		for _, steps := range s.judge.StepsToReplay(s.judge.Doubtful().Newest)[0].Steps {
			got = append(got, steps.Attempt)
		}
		if !slices.Equal(got, want) {
			t.Errorf("with %q in the second start, it is to replay attempts %v", second, got)
		}
	}
}

func TestVerifiersDoNotMakeARunOneOfSeveralHosts(t *testing.T) {
	s := newSession(t)
	alone := func(attempt uint32) {
		ev := savedIn(attempt, launchOn(attempt, []string{"h0w0"}))[0]
		ev.GetReport().Hosts = 1
		s.send(ev)
	}
	alone(1)
	proof := reportAt(parsePoint("1/10"))
	proof.Checkpoint.Path += "-verified"
	s.send(reported(proof, "h5", "h6", "h7")...)
	s.failover()
	alone(2)
	s.send(savedIn(3, launchOn(3, []string{"h0w0", "h1w0", "h2w0"}))...)
	alone(4)
	if d := s.doubted(); len(d) != 3 {
		t.Errorf("these attempts have certificates: %v", d)
	}
}
