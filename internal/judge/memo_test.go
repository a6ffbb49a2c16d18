package judge

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// cutShort lists only the last ancestors, as the library does.
func cutShort(ledger []*pb.Entry) []*pb.Entry {
	for _, e := range ledger {
		if c := e.GetCertificate(); len(c.GetAncestors()) >= maxAncestors {
			c.FirstAttempt, c.Ancestors = c.Ancestors[0].Attempt, c.Ancestors[len(c.Ancestors)-maxAncestors:]
		} else if l := e.GetHaltLifted(); l != nil {
			l.TrustedSteps = l.TrustedSteps[max(0, len(l.TrustedSteps)-maxAncestors-1):]
		}
	}
	return ledger
}

// Entries come late or never, so that gaps open and close, and other runs accuse and repair chips meanwhile.
func TestWhatAJudgeRemembersChangesNoAnswer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		random, faulty := rand.New(rand.NewPCG(seed, 1)), map[ChipID]string{}
		ledger := cutShort(screenedLedger(random, 250))
		for range seed % 3 {
			from, count := random.IntN(len(ledger)-400), random.IntN(400)
			late := slices.Clone(ledger[from : from+count])
			ledger = slices.Delete(ledger, from, from+count)
			ledger = slices.Insert(ledger, from+random.IntN(len(ledger)-from), late[:random.IntN(count+1)]...)
		}
		if seed%2 == 1 {
			taint := &pb.Taint{FirstBad: &pb.Point{Attempt: 1 + random.Uint32N(150), Step: 1}}
			ledger = slices.Insert(ledger, len(ledger)*3/4, &pb.Entry{Body: &pb.Entry_Taint{Taint: taint}})
		}
		lazy, forgetful := New("run", nil), New("run", nil)
		lazy.WorkOutDoubtsLazily()
		both := []*Judge{lazy, forgetful}
		for _, j := range both {
			j.Heed(func(id ChipID, _ time.Time) string { return faulty[id] })
			j.HeedAnyAccused(func(time.Time) string { return map[bool]string{true: "another"}[len(faulty) > 0] })
		}
		for i, e := range ledger {
			forgetful.memos.forgetFrom(0)
			end := forgetful.Batch()
			for _, j := range both {
				j.Apply(e)
			}
			if random.IntN(100) == 0 {
				id := idsIn(launchOn(1, []string{fmt.Sprintf("h%dw1", random.IntN(4))}))[0]
				if faulty[id] += "x"; len(faulty[id]) > 1 {
					delete(faulty, id)
				}
				for _, j := range both {
					j.Reconsider([]ChipID{id})
					j.ReconsiderUnheardStarts()
				}
			}
			if random.IntN(15) > 0 {
				continue
			}
			forgetful.memos.forgetFrom(0)
			forgetful.updateDoubts(point{})
			end()
			if got, want := answers(lazy), answers(forgetful); !slices.Equal(got, want) || lazy.Doubtful().Checkpoints != forgetful.Doubtful().Checkpoints {
				n := 0
				for n < len(got)-1 && got[n] == want[n] {
					n++
				}
				t.Fatalf("seed %d, entry %d: got %s, want %s", seed, i, got[n], want[n])
			}
		}
	}
}

// Tracing an ancestry allocates, so allocations count the work whatever the machine's load.
func TestAReportOrARestartCostsNoMoreAfterManyRestarts(t *testing.T) {
	j, lineage, chip := New("run", nil), &pb.Certificate{}, chipNamed("h3w0")
	j.WorkOutDoubtsLazily()
	restart := func() {
		c := &pb.Certificate{Attempt: lineage.Attempt + 1, Step: lineage.Step + 10, Grade: pb.Grade_screened, Earned: pb.Grade_screened, FirstAttempt: 1}
		if c.Path = fmt.Sprint("/", c.Attempt); lineage.Attempt > 0 {
			c.Ancestors = append(slices.Clone(lineage.Ancestors[max(0, len(lineage.Ancestors)+1-maxAncestors):]), &pb.Point{Attempt: lineage.Attempt, Step: lineage.Step})
		}
		j.Apply(&pb.Entry{Body: &pb.Entry_Facts{Facts: &pb.Facts{}}, Launch: launchOn(c.Attempt, []string{"h0w0"})})
		j.Apply(&pb.Entry{Body: &pb.Entry_Certificate{Certificate: c}})
		lineage = c
	}
	restart()
	j.Apply(&pb.Entry{Body: &pb.Entry_Verdict{Verdict: &pb.Verdict{Id: "v", Attempt: 1, Step: 11, Host: chip.Host, Chip: chip.Name, Serial: chip.Serial}}})
	j.Apply(&pb.Entry{Body: &pb.Entry_Taint{Taint: &pb.Taint{FirstBad: &pb.Point{Attempt: 1, Step: 11}}}})
	bytesAfter := func(restarts uint32) uint64 {
		for lineage.Attempt < restarts {
			restart()
		}
		least := uint64(math.MaxUint64)
		for range 20 { // Tables grow now and then, and other tests allocate too.
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			restart()
			for c := range j.Checkpoints() {
				if c.Doubt.Reason == "" || j.FirstBad() != nil {
					t.Fatalf("the newest has the doubt %q and the bad step %v", c.Doubt.Reason, j.FirstBad())
				}
				break
			}
			runtime.ReadMemStats(&after)
			least = min(least, after.TotalAlloc-before.TotalAlloc)
		}
		return least
	}
	if early, late := bytesAfter(300), bytesAfter(3000); late > early*3/2 {
		t.Errorf("a restart allocates %d bytes after 300, and %d after 3,000", early, late)
	}
}

func TestALateTaintReachesAReportWhoseAncestryWasTracedBefore(t *testing.T) {
	j, ancestors := New("run", nil), []*pb.Point{}
	for attempt := uint32(1); attempt <= 3*maxAncestors; attempt++ {
		l := &pb.Lineage{Attempt: attempt, Step: attempt, Grade: pb.Grade_clean, FirstAttempt: 1, Ancestors: slices.Clone(ancestors[max(0, len(ancestors)-maxAncestors):])}
		j.Apply(&pb.Entry{Body: &pb.Entry_Facts{Facts: &pb.Facts{}}, Report: &pb.Report{Lineage: l}})
		ancestors = append(ancestors, &pb.Point{Attempt: attempt, Step: attempt})
	}
	before := j.FirstBad()
	j.Apply(&pb.Entry{Body: &pb.Entry_Taint{Taint: &pb.Taint{FirstBad: ancestors[4]}}})
	if after := j.FirstBad(); before != nil || after.GetAttempt() != 5 {
		t.Errorf("the first bad step was %v, and is %v", before, after)
	}
}
