package judge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// hostileEntries returns what one host can have recorded: it fills the index with checkpoints of long and
// unrelated ancestries, and mixes them with every kind of entry that touches their Doubt.
func hostileEntries(random *rand.Rand, count int) (entries []*pb.Entry) {
	for i := range uint32(count) {
		c := &pb.Certificate{Attempt: 1000 + i/2, Step: 100 + i, Grade: pb.Grade_screened, Path: fmt.Sprint("/", i)}
		for back := range uint32(maxAncestors) {
			c.Ancestors = append(c.Ancestors, &pb.Point{Attempt: c.Attempt - maxAncestors + back, Step: c.Step - 200*min(back, 1, i/200) + back})
		}
		entries = append(entries, &pb.Entry{Body: &pb.Entry_Certificate{Certificate: c}})
		at, chip := &pb.Point{Attempt: 1000 + random.Uint32N(i/2+1), Step: 1 + random.Uint32N(i+100)}, chipNamed("h3w0")
		doubt := &pb.Doubt{Chip: chip, At: at, FirstAttempt: 1, LastPassedSample: &pb.Point{Attempt: at.Attempt, Step: at.Step - 1}}
		switch random.IntN(40) {
		case 0:
			c.Grade = pb.Grade_clean
			continue
		case 1:
			c.Named = []*pb.Chip{chip}
			continue
		case 2:
			doubt.Open = true
		case 3:
			doubt = &pb.Doubt{At: at}
		case 4:
		default:
			continue
		}
		entries = append(entries, &pb.Entry{Body: &pb.Entry_Doubt{Doubt: doubt}})
	}
	return entries
}

// A pass over the checkpoints for each such entry would stall every node, and again at every restart.
func TestNoMixOfEntriesCostsAPassForEach(t *testing.T) {
	j := newSession(t).judge
	for _, e := range hostileEntries(rand.New(rand.NewPCG(1, 2)), maxCheckpoints+1000) {
		if j.Apply(e); j.standings.view != nil {
			t.Fatalf("the standings were worked out for %v", e)
		}
	}
	if first := j.view(); first.doubtful.Withdrawn == 0 || j.view() != first {
		t.Error("nothing is withdrawn, or the standings are worked out for each reader")
	}
}

// Looking at a checkpoint's ancestry allocates, so allocations count the looks whatever the machine's load.
func TestATaintLooksOnlyAtTheCheckpointsThatItSpoils(t *testing.T) {
	j, step := newSession(t).judge, uint32(1<<20)
	for _, e := range hostileEntries(rand.New(rand.NewPCG(1, 2)), 1000) {
		j.Apply(e)
	}
	for _, attempt := range []uint32{1, 1001, 999} {
		if attempt == 999 { // These all spoil the same checkpoints.
			step = 100
		}
		allocations := testing.AllocsPerRun(20, func() {
			step--
			j.Apply(&pb.Entry{Body: &pb.Entry_Taint{Taint: &pb.Taint{FirstBad: &pb.Point{Attempt: attempt, Step: step}}}})
		})
		if allocations > 50 {
			t.Errorf("a taint of attempt %d takes %v allocations", attempt, allocations)
		}
	}
	if j.checkpoints.disputes == 0 {
		t.Error("no taint spoiled anything")
	}
}

func TestNoDoubtDependsOnWhenANodeWasAsked(t *testing.T) {
	// Those that follow the last doubt inherit it from checkpoints that are evicted meanwhile.
	withOneDoubt := func(entries []*pb.Entry, place int) []*pb.Entry {
		return slices.Insert(slices.DeleteFunc(slices.Clone(entries), func(e *pb.Entry) bool {
			c := e.GetCertificate()
			return c == nil || c.Grade == pb.Grade_clean
		}), place, &pb.Entry{Body: &pb.Entry_Doubt{Doubt: &pb.Doubt{At: &pb.Point{Attempt: 900, Step: 1}}}})
	}
	long, short := hostileEntries(rand.New(rand.NewPCG(3, 4)), maxCheckpoints+300), hostileEntries(rand.New(rand.NewPCG(5, 6)), 300)
	// A question about a full index takes seconds. So frequent ones meet eviction in an index with less room.
	for i, c := range []struct {
		entries      []*pb.Entry
		period, room int
	}{
		{withOneDoubt(long, maxCheckpoints-150), 1024, maxCheckpoints},
		{long, 1024, maxCheckpoints},
		{short, 3, maxCheckpoints},
		{withOneDoubt(short, 70), 3, 100},
		{short, 3, 100},
	} {
		doubts := func(period int) (all []Doubt) {
			j := newSession(t).judge
			for page := range slices.Chunk(c.entries, period) {
				for _, e := range page {
					if j.Apply(e); len(j.checkpoints.all) > c.room {
						j.checkpoints.forgetOldest()
					}
				}
				j.Doubtful()
			}
			for c := range j.Checkpoints() {
				all = append(all, c.Doubt)
			}
			return all
		}
		if !slices.Equal(doubts(c.period), doubts(len(c.entries))) {
			t.Errorf("case %d: of %d entries, a question after every %d changes the doubts", i, len(c.entries), c.period)
		}
	}
}
