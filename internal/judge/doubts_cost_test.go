package judge

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// One host can send any number of doubts. If each has every checkpoint worked out anew, they stall all nodes.
// This is an expected failure: it passes while that is so.
func TestADoubtLeavesEarlierCheckpointsAlone(t *testing.T) {
	s := newSession(t)
	r := reportAt(parsePoint("1/10"))
	r.Lineage.Grade = pb.Grade_screened
	s.send(reported(r, "h0", "h1", "h2")...)
	const mark = "not worked out again"
	s.judge.checkpoints.all[0].Doubt.Reason = mark

	work, chip := &pb.Work{Attempt: 2, Step: 21, Kind: pb.Work_exchange}, chipNamed("h3w0")
	doubt := &pb.Doubt{Chip: chip, At: parsePoint("2/21"), FirstAttempt: 2, LastPassedSample: parsePoint("2/15")}
	s.send(relayed(&pb.CaseFile{Work: work, Suspects: []*pb.Chip{chip}, Doubts: []*pb.Doubt{doubt}}, "h0", "h1")...)
	if len(s.judge.doubts.missed) == 0 {
		t.Fatal("the doubt was not recorded")
	}
	if s.judge.checkpoints.all[0].Doubt.Reason == mark {
		t.Error("this known bug no longer shows: make the test require that, and take it out of the README's known issues")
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
