package judge

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/pb/factpb"
)

// ownVerdicts is a fleet with one run, and no repairs.
type ownVerdicts struct {
	noFleet
	of *Judge
}

func (f ownVerdicts) Verdicts(against *pb.Chip) (all []Accusation) {
	for _, v := range f.of.Verdicts() {
		if against == nil || against.Serial == v.Serial {
			all = append(all, Accusation{ID: v.Id, Chips: []*pb.Chip{{Host: v.Host, Name: v.Chip, Serial: v.Serial}}, Reach: AnyHost})
		}
	}
	return all
}

// answersFrom has a letter for each checkpoint, newest first, and then the sum of the doubts.
func answersFrom(ledger []*pb.Entry) string {
	j, out := New("run", nil), ""
	j.Heed(ownVerdicts{of: j})
	for _, e := range ledger {
		if e = proto.CloneOf(e); e.GetCertificate() != nil { // A real lineage lists only its last 64 ancestors.
			c := e.GetCertificate()
			c.Ancestors = c.Ancestors[max(0, len(c.Ancestors)-maxAncestors):]
		}
		j.Apply(e)
	}
	for c := range j.Checkpoints() {
		is := []bool{c.Dispute != "", c.abandoned, c.Doubt.Dissent, c.Doubt.Withdrawn, c.Doubt.Reason != "", true}
		out += string("TAVWD."[slices.Index(is, true)])
	}
	sum := j.Doubtful()
	return fmt.Sprintf("%s %d %t %q", out, sum.Checkpoints, sum.BeyondProof, sum.ToProve.GetPath())
}

// The file has the answers as they were compared with those of release 325464a1; see journal/facts-and-standing.md.
func TestRandomScreenedJobsGetTheRecordedAnswers(t *testing.T) {
	datadriven.RunTest(t, "testdata/screened-jobs.txt", func(t *testing.T, d *datadriven.TestData) string {
		var seeds, attempts uint64
		d.ScanArgs(t, "seeds", &seeds)
		d.ScanArgs(t, "attempts", &attempts)
		var out strings.Builder
		for seed := range seeds {
			fmt.Fprintln(&out, seed, answersFrom(screenedLedger(rand.New(rand.NewPCG(seed, 0)), uint32(attempts))))
		}
		return out.String()
	})
}

// screenedLedger is a random stream of an unproved job, with all that can put its checkpoints in doubt.
func screenedLedger(r *rand.Rand, attempts uint32) (ledger []*pb.Entry) {
	var saved []*pb.Certificate
	add := func(e *pb.Entry) { ledger = append(ledger, e) }
	certify := func(c *pb.Certificate, grade pb.Grade, path string) *pb.Certificate {
		c = &pb.Certificate{Id: path, Attempt: c.Attempt, Step: c.Step, Ancestors: c.Ancestors, Grade: grade, Earned: grade, Path: path}
		add(&pb.Entry{Body: &pb.Entry_Certificate{Certificate: c}})
		return c
	}
	ofFramework := r.IntN(2) == 0
	for attempt := uint32(1); attempt <= attempts; attempt++ {
		state := &pb.Certificate{Attempt: attempt}
		if len(saved) > 0 {
			from := saved[max(0, len(saved)-1-r.IntN(4))]
			state.Step, state.Ancestors = from.Step, append(append(state.Ancestors, from.Ancestors...), &pb.Point{Attempt: from.Attempt, Step: from.Step})
		}
		add(&pb.Entry{Body: &pb.Entry_Facts{Facts: &pb.Facts{}}, Launch: launchOn(attempt, []string{fmt.Sprintf("h%dw%d", r.IntN(4), r.IntN(2))})})
	steps:
		for range 1 + r.IntN(3) {
			state.Step += 10
			saved = append(saved, certify(state, pb.Grade_screened, fmt.Sprintf("/saved/%d-%d", attempt, state.Step)))
			c, chip := saved[r.IntN(len(saved))], chipNamed(fmt.Sprintf("h%dw0", r.IntN(4)))
			at, earlier := &pb.Point{Attempt: attempt, Step: state.Step + 1}, &pb.Point{Attempt: c.Attempt, Step: c.Step - uint32(r.IntN(2)*5)}
			doubt := func(d *pb.Doubt) { add(&pb.Entry{Body: &pb.Entry_Doubt{Doubt: d}}) }
			switch r.IntN(4 * int(attempts)) {
			case 0:
				doubt(&pb.Doubt{Chip: chip, At: at, FirstAttempt: c.Attempt})
				add(&pb.Entry{Body: &pb.Entry_Verdict{Verdict: &pb.Verdict{Id: fmt.Sprint(at), Attempt: attempt, Step: at.Step, Host: chip.Host, Chip: chip.Name, Serial: chip.Serial}}})
			case 1:
				doubt(&pb.Doubt{Chip: chip, At: at, FirstAttempt: 1, LastPassedSample: earlier, Open: r.IntN(2) == 0})
			case 2:
				doubt(&pb.Doubt{At: earlier, Dissent: &pb.Dissent{OfCheckpoint: earlier.Step == c.Step}})
			case 3:
				work := &pb.Work{Attempt: attempt, Step: at.Step, Kind: pb.Work_exchange}
				add(&pb.Entry{Body: &pb.Entry_Case{Case: &pb.Case{Work: work, Outcome: pb.Case_unresolved, Suspects: []*pb.Chip{chip}, ClosedBy: []string{"h0", "h1"}}}})
				break steps // The job stops there.
			case 6:
				claim := &pb.Claim{Work: &pb.Work{Attempt: attempt, Step: at.Step}, Chip: chip}
				add(&pb.Entry{Body: &pb.Entry_Halt{Halt: &pb.Halt{Claims: []*pb.Claim{claim}}}})
				for i := range 1 + r.IntN(2) {
					lifted := &pb.HaltLifted{After: at}
					if c := saved[r.IntN(len(saved))]; i > 0 || r.IntN(4) > 0 { // Only a choice can follow a lift.
						lifted.Trusted, lifted.TrustedSteps = c.Path, append(slices.Clone(c.Ancestors), &pb.Point{Attempt: c.Attempt, Step: c.Step})
					}
					add(&pb.Entry{Body: &pb.Entry_HaltLifted{HaltLifted: lifted}})
				}
			case 4, 5:
				if path := c.Path + "-verified"; ofFramework {
					certify(c, pb.Grade_clean, path+"/"+filepath.Base(c.Path))
				} else {
					certify(c, pb.Grade_clean, path)
				}
			}
		}
	}
	return ledger
}

// BenchmarkStandingsAfterAChange is what the first read after a new entry costs, with 3,000 restarts of 131,072 chips
// that are never proved, and 40 named chips. Later reads cost nothing.
func BenchmarkStandingsAfterAChange(b *testing.B) {
	j, ancestors := New("run", nil), []*pb.Point(nil)
	j.Heed(ownVerdicts{of: j})
	j.Apply(&pb.Entry{Launch: launchOn(1, chipsOfHosts(rand.New(rand.NewPCG(1, 1)).Perm(65536)))})
	for attempt := uint32(1); attempt <= 3000; attempt++ {
		j.Apply(&pb.Entry{Launch: &pb.Launch{FirstAttempt: attempt}, Difference: &pb.LaunchDifference{Inherits: true}})
		c := &pb.Certificate{Attempt: attempt, Step: 200 * attempt, Grade: pb.Grade_screened, Path: fmt.Sprint("/", attempt), Ancestors: ancestors[max(0, len(ancestors)-maxAncestors):]}
		j.Apply(&pb.Entry{Body: &pb.Entry_Certificate{Certificate: c}})
		if ancestors = append(ancestors, &pb.Point{Attempt: attempt, Step: c.Step}); attempt%75 == 0 {
			chip := chipNamed(fmt.Sprintf("h%dw0", attempt))
			j.Apply(&pb.Entry{Body: &pb.Entry_Verdict{Verdict: &pb.Verdict{Id: chip.Name, Attempt: attempt, Host: chip.Host, Chip: chip.Name, Serial: chip.Serial}}})
		}
	}
	for b.Loop() {
		if j.standings.forget(); j.Doubtful().Checkpoints != 3000 {
			b.Fatal("not all are in doubt")
		}
	}
}

// otherRuns is a fleet in which other runs have named chips.
type otherRuns struct {
	noFleet
	named []Accusation
}

func (f otherRuns) Verdicts(*pb.Chip) []Accusation { return f.named }

// levelsOfStarts begins an attempt from scratch on each list of chips, at the second of its number.
func levelsOfStarts(j *Judge, chips ...*pb.Chip) (levels string) {
	for i, chip := range chips {
		attempt, id := uint32(i+1), fact.ChipOf(chip.Host, chip.Serial)
		j.Apply(&pb.Entry{Time: timestamppb.Now(), Launch: &pb.Launch{FirstAttempt: attempt, BeganS: float64(attempt), Chips: id[:]}})
		j.Apply(&pb.Entry{Body: &pb.Entry_Certificate{Certificate: &pb.Certificate{Attempt: attempt, Step: 10, Grade: pb.Grade_screened, Path: fmt.Sprint("/", i)}}})
	}
	for _, s := range j.view().standings {
		levels += s.Level.String()[:1]
	}
	return levels
}

func TestAnAccusationReachesTheLaunchesThatHadItsChipUntilItsRepair(t *testing.T) {
	named, neighbour, other := chipNamed("h2w1"), chipNamed("h2w0"), chipNamed("h0w0")
	moved := &pb.Chip{Host: "h7", Serial: named.Serial}
	for want, a := range map[string]Accusation{
		"sdssdds": {}, "sdsddds": {Reach: AnyHost}, "sddsdds": {Reach: wholeHost},
		"sdssdss": {RepairedAt: time.Unix(5, 0)}, // One that began at the very time of the repair is not after it.
	} {
		j := New("run", nil)
		a.Chips = []*pb.Chip{named}
		j.Heed(otherRuns{named: []Accusation{a}})
		if got := levelsOfStarts(j, other, named, neighbour, moved, named, named, other); got != want {
			t.Errorf("with %+v the levels are %s, not %s", a, got, want)
		}
	}
}

func TestAFactOfALaterReleaseLeavesItsRunUnknown(t *testing.T) {
	j := New("run", nil)
	j.Note(&factpb.Fact{Run: fact.RunID("run")})
	if got := levelsOfStarts(j, chipNamed("h0w0"), chipNamed("h1w0")); got != "uu" || !j.Doubtful().BeyondProof {
		t.Errorf("the levels are %s", got)
	}
}

func TestAnErrorThatReplaysFoundReachesOnlyTheEarlierLaunchesThatHadItsChip(t *testing.T) {
	j, faulty, other := New("run", nil), chipNamed("h2w1"), chipNamed("h0w0")
	j.Apply(&pb.Entry{Body: &pb.Entry_LookBack{LookBack: &pb.LookBack{Chip: faulty, Differed: []*pb.Point{{Attempt: 5, Step: 12}}}}})
	if got := levelsOfStarts(j, other, faulty, other, faulty, faulty, other); got != "sdsdds" {
		t.Errorf("the levels are %s", got)
	}
}

func TestAnExcuseIsForOneChipAndEndsWithItsNextVerdict(t *testing.T) {
	j, excused, neighbour := New("run", nil), chipNamed("h2w1"), chipNamed("h2w0")
	j.Heed(otherRuns{named: []Accusation{{Chips: []*pb.Chip{excused}, Reach: wholeHost}}})
	j.Apply(&pb.Entry{Body: &pb.Entry_LookBack{LookBack: &pb.LookBack{Chip: excused, ExcusedThrough: &pb.Point{Attempt: 3, Step: 9}}}})
	before := levelsOfStarts(j, excused, neighbour, excused)
	j.Apply(&pb.Entry{Body: &pb.Entry_Verdict{Verdict: &pb.Verdict{Host: excused.Host, Chip: excused.Name, Serial: excused.Serial, Attempt: 3, Step: 20}}})
	if after := levelsOfStarts(j); before != "sdd" || after != "ddd" {
		t.Errorf("the levels go from %s to %s", before, after)
	}
}

func TestALaunchWhoseChipsDidNotFitLeavesItsCheckpointUnknown(t *testing.T) {
	var chips []*pb.Chip
	for serial := range maxStaysOfAHost + 1 {
		chips = append(chips, &pb.Chip{Host: "h0", Serial: fmt.Sprint(serial)})
	}
	if got := strings.TrimLeft(levelsOfStarts(New("run", nil), append(chips, chipNamed("h1w0"))...), "s"); got != "us" {
		t.Errorf("the last levels are %s", got)
	}
}
