package judge

import (
	"fmt"
	"slices"
	"testing"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// storm returns the records of one step in which many chips fail: the alarms, the replays, and
// two hosts' copies of the case files.
func storm(chips int) (alarms, replays, firstCopies, secondCopies []*pb.Evidence) {
	for i := range chips {
		work := &pb.Work{Attempt: 1, Step: 5, Kind: pb.Work_gradient, Rank: uint32(i)}
		lines := fmt.Sprintf("h%dw1 trained BAD failed", 10+i)
		for host := range 4 {
			lines += fmt.Sprintf("\nh%dw0 replayed GOOD passed", host)
		}
		h := &pb.CaseFile{Work: work, Claims: parseClaims(work, lines)}
		claims := ownClaims(h.Claims)
		alarms, replays = append(alarms, claims[0]), append(replays, claims[1:]...)
		firstCopies, secondCopies = append(firstCopies, relayed(h, "h0")...), append(secondCopies, relayed(h, "h1")...)
	}
	return alarms, replays, firstCopies, secondCopies
}

func TestEveryChipOfAStormIsNamed(t *testing.T) {
	for _, c := range []struct {
		name  string
		chips int
		// Without claims, and with one host's copies after the other's, no pair is ever held by luck.
		claims bool
	}{
		{"more cases than the case index keeps", 4 * maxCases, true},
		{"more case files than the inbox holds", maxHeldWeight * 3 / 8, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := newSession(t)
			alarms, replays, first, second := storm(c.chips)
			due := slices.Concat(first, second)
			if c.claims {
				due = slices.Concat(alarms, replays, due)
			}
			for round := 0; len(due) > 0; round++ {
				if round == 12 {
					t.Fatalf("%d chips are named, and %d records never settle", len(s.judge.Verdicts()), len(due))
				}
				var held []*pb.Evidence
				for i, batch := range slices.Collect(slices.Chunk(due, 256)) {
					s.send(batch...)
					if held, s.spooled = append(held, s.spooled...), nil; round == 0 && i == 20 {
						s.failover()
					}
					if s.judge.inbox.weight > maxHeldWeight || len(s.judge.cases.byWork) > maxCases {
						t.Fatalf("%d claims are held, and %d cases kept", s.judge.inbox.weight, len(s.judge.cases.byWork))
					}
				}
				due = held
			}
			if named := len(s.judge.Verdicts()); named != c.chips {
				t.Errorf("%d of %d chips are named", named, c.chips)
			}
		})
	}
}

func TestVerdictsShareAnAppendUnlessOneBarsAWitnessOfAnother(t *testing.T) {
	s := newSession(t)
	const namedWitness = "h4w0 trained BAD failed\nh2w1 replayed GOOD passed\nh1w0 replayed GOOD passed"
	for _, ev := range slices.Concat(inquest(1, 1, wrongChip), inquest(1, 2, namedWitness), inquest(1, 3, secondWrong)) {
		if err := s.judge.Submit(ev); err != nil {
			t.Fatal(err)
		}
	}
	var named []string
	for _, e := range s.judge.Propose() {
		if v := e.GetVerdict(); v != nil {
			named = append(named, v.Chip)
		}
	}
	if !slices.Equal(named, []string{"h2w1", "h3w1"}) {
		t.Errorf("the first append names %v", named)
	}
}
