package judge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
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
	const mark = "not worked out again"
	j, passes := newSession(t).judge, 0
	end := j.Batch()
	var marked *Checkpoint
	for _, e := range hostileEntries(rand.New(rand.NewPCG(1, 2)), maxCheckpoints+1000) {
		j.Apply(e)
		if marked != nil && marked.Doubt.Reason != mark {
			passes++
		}
		all := j.checkpoints.all
		if i := slices.IndexFunc(all, func(c *Checkpoint) bool { return c.Grade == pb.Grade_screened }); i >= 0 {
			marked, all[i].Doubt.Reason = all[i], mark
		}
	}
	if end(); passes > 4 || marked.Doubt.Reason == mark {
		t.Errorf("%d passes, and then the Doubt is %q", passes, marked.Doubt.Reason)
	}
}

// Looking at a checkpoint's ancestry allocates, so allocations count the looks whatever the machine's load.
func TestATaintLooksOnlyAtTheCheckpointsThatItSpoils(t *testing.T) {
	j, step := newSession(t).judge, uint32(1<<20)
	end := j.Batch()
	for _, e := range hostileEntries(rand.New(rand.NewPCG(1, 2)), 1000) {
		j.Apply(e)
	}
	end()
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

func TestNoDoubtDependsOnWhereBatchesEnd(t *testing.T) {
	entries := hostileEntries(rand.New(rand.NewPCG(3, 4)), maxCheckpoints+300)
	// Those that follow the last doubt inherit it from checkpoints that are evicted meanwhile.
	entries = slices.Insert(slices.DeleteFunc(entries, func(e *pb.Entry) bool {
		c := e.GetCertificate()
		return c == nil || c.Grade == pb.Grade_clean
	}), maxCheckpoints-150, &pb.Entry{Body: &pb.Entry_Doubt{Doubt: &pb.Doubt{At: &pb.Point{Attempt: 900, Step: 1}}}})
	mixed := hostileEntries(rand.New(rand.NewPCG(5, 6)), 300)
	for _, entries := range [][]*pb.Entry{entries, mixed} {
		doubts := func(batch int) (all []Doubt) {
			j := newSession(t).judge
			for page := range slices.Chunk(entries, batch) {
				end := j.Batch()
				for _, e := range page {
					j.Apply(e)
				}
				end()
			}
			for _, c := range j.checkpoints.all {
				all = append(all, c.Doubt)
			}
			return all
		}
		if want := doubts(3); !slices.Equal(doubts(1024), want) || !slices.Equal(doubts(len(entries)), want) {
			t.Errorf("of %d entries, batches of different sizes give different doubts", len(entries))
		}
	}
}

func TestABatchOfDoubtsIsWorkedOutOnce(t *testing.T) {
	s := newSession(t)
	r := reportAt(parsePoint("1/20"))
	r.Lineage.Grade = pb.Grade_screened
	s.send(reported(r, "h0", "h1", "h2")...)
	saved, end := s.judge.checkpoints.all[0], s.judge.Batch()
	for _, chip := range []string{"h2w0", "h3w0"} {
		doubt := &pb.Doubt{Chip: chipNamed(chip), At: parsePoint("1/21"), FirstAttempt: 1, LastPassedSample: parsePoint("1/15")}
		s.judge.Apply(&pb.Entry{Body: &pb.Entry_Doubt{Doubt: doubt}})
	}
	if saved.Doubt.Withdrawn {
		t.Error("the checkpoints were worked out for each doubt")
	}
	if end(); !saved.Doubt.Withdrawn {
		t.Error("the batch's doubts withdrew nothing")
	}
}

func TestTheIndexOfManySpansFindsOneIfAScanDoes(t *testing.T) {
	random, all := rand.New(rand.NewPCG(1, 2)), make(spans, 3*maxSpans)
	some := func() span {
		attempt := random.Uint32N(20 * maxSpans)
		return span{after: point{attempt, random.Uint32N(3)}, last: point{attempt + random.Uint32N(8), 3}}
	}
	for i := range all {
		all[i] = some()
	}
	index := overlapsOf(all)
	for range 2000 {
		asked := some()
		overlaps := func(s span) bool { return s.after.compare(asked.last) < 0 && asked.after.compare(s.last) < 0 }
		if got, found := index.first(asked.after, asked.last); found != slices.ContainsFunc(all, overlaps) || found && !overlaps(got) {
			t.Fatalf("for %v it finds %v", asked, got)
		}
	}
}

func TestTheIndexOfSpansFindsWhatAScanFinds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	somePoint := func() point { return point{random.Uint32N(40), random.Uint32N(3)} }
	for size := range 200 {
		all := make(spans, size)
		for i := range all {
			all[i] = span{after: somePoint(), last: somePoint(), reason: strconv.Itoa(i)}
		}
		index := overlapsOf(all)
		for range 50 {
			after, last := somePoint(), somePoint()
			i := slices.IndexFunc(all, func(s span) bool { return s.after.compare(last) < 0 && after.compare(s.last) < 0 })
			if got, found := index.first(after, last); found != (i >= 0) || found && got != all[i] {
				t.Fatalf("from %s to %s, among %d spans: got %v, want number %d", after, last, size, got, i)
			}
		}
	}
}
