package judge

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/standing"
)

func unknownOrigin(*pb.Origin) fact.ID { return fact.ID{1} }

// oldLevel puts the judge's answer about a checkpoint in the terms of package standing.
func oldLevel(j *Judge, c Checkpoint) standing.Level {
	stored := j.checkpoints.byKey[keyOfCertificate(c.Certificate)]
	switch {
	case c.Grade == pb.Grade_tainted || stored.Dispute != "":
		return standing.Tainted
	case c.Dispute != "":
		return standing.Suspended
	case j.wentBackPast()(stored):
		return standing.Abandoned
	case c.Doubt.Withdrawn:
		return standing.Withdrawn
	case c.Doubt.Reason != "":
		return standing.Doubtful
	}
	return standing.Sound
}

// isExplained knows the two ways in which the facts are stricter. journal/facts-and-standing.md has the reasons.
func isExplained(c Checkpoint, old standing.Level, now standing.Standing) bool {
	suspectJoinedEarlier := old == standing.Sound && now.Level == standing.Doubtful && strings.Contains(now.Reason, "only suspect")
	copyOfAbandoned := old == standing.Doubtful && now.Level == standing.Abandoned && c.Grade == pb.Grade_clean
	return suspectJoinedEarlier || copyOfAbandoned
}

// differences answers from a ledger in both ways, and returns how many checkpoints it compared. The judge says nothing
// more of a pending checkpoint, so there only the grades are compared.
//
// A real lineage lists only its last 64 ancestors. The facts get such lineages, and must give
// what the judge does with whole ones.
func differences(t testing.TB, run string, ledger []*pb.Entry) (found []string, compared, explained int) {
	j, named := New(run, nil), map[ChipID]string{}
	j.Heed(func(id ChipID, _ time.Time) string { return named[id] })
	for _, e := range ledger {
		if j.Apply(e); e.GetVerdict() != nil {
			id := IDOf(e.GetVerdict().Host, e.GetVerdict().Serial)
			named[id] = e.GetVerdict().Chip
			j.Reconsider([]ChipID{id})
		}
	}
	var stored []*pb.Entry
	for _, e := range ledger {
		if e = proto.CloneOf(e); e.GetCertificate() != nil {
			c := e.GetCertificate()
			c.Ancestors = c.Ancestors[max(0, len(c.Ancestors)-maxAncestors):]
		}
		stored = append(stored, e)
	}
	converted, err := ToFacts(run, stored, unknownOrigin)
	if err != nil {
		t.Fatal(err)
	}
	ix := standing.NewIndex(converted.Facts...)
	for c := range j.Checkpoints() {
		if len(c.Ancestors) == maxAncestors { // The judge takes it for one that is cut short.
			continue
		}
		old, now := oldLevel(j, c), ix.Of(converted.Checkpoints[c.Id])
		if compared++; c.Grade != pb.Grade_tainted && now.Grade != c.Grade || c.Grade != pb.Grade_pending && now.Level != old {
			if isExplained(c, old, now) {
				explained++
				continue
			}
			found = append(found, fmt.Sprintf("%s (%s) was %s and is %s: %s", c.Path, c.Grade, old, now.Level, now.Reason))
		}
	}
	return found, compared, explained
}

func TestFactsGiveTheJudgesAnswersAfterEachCommandOfItsTranscripts(t *testing.T) {
	total := 0
	datadriven.Walk(t, "testdata/transcripts", func(t *testing.T, path string) {
		s := newSession(t)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			out := s.play(t, d)
			found, compared, explained := differences(t, "run", s.ledger)
			if total += compared; len(found)+explained > 0 {
				t.Errorf("%s: %d stricter answers, and %q", d.Pos, explained, found)
			}
			return out
		})
	})
	t.Logf("compared %d answers", total)
}

func TestFactsGiveTheJudgesAnswersForSimulatedExactJobs(t *testing.T) {
	total := 0
	for seed := range *schedules / 5 {
		failure := simulate(func(w *world) {
			w.playFaultyChips()
			for _, end := range []int{len(w.ledger) / 2, len(w.ledger)} {
				found, compared, explained := differences(t, w.nodes[0].run, w.ledger[:end])
				total += compared
				w.require(len(found)+explained == 0, "%d stricter answers, and %q", explained, found)
			}
		}, seed+1, map[string]int{}, func(string, ...any) {})
		if failure != "" {
			t.Errorf("seed %d: %s", seed+1, failure)
		}
	}
	t.Logf("compared %d answers", total)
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

func TestFactsGiveTheJudgesAnswersForRandomScreenedJobs(t *testing.T) {
	total, stricter := 0, 0
	for seed := range *schedules {
		attempts := uint32(5)
		if seed%50 == 0 {
			attempts = 200
		}
		found, compared, explained := differences(t, "run", screenedLedger(rand.New(rand.NewPCG(seed, 0)), attempts))
		if total, stricter = total+compared, stricter+explained; len(found) > 0 {
			t.Fatalf("seed %d:\n%s", seed, strings.Join(found, "\n"))
		}
	}
	t.Logf("compared %d answers, of which %d are stricter", total, stricter)
}

func TestConvertedRunInheritsFromItsOrigin(t *testing.T) {
	certified := func(c *pb.Certificate) *pb.Entry {
		c.Id, c.Grade, c.Earned = "saved", pb.Grade_clean, pb.Grade_clean
		return &pb.Entry{Body: &pb.Entry_Certificate{Certificate: c}}
	}
	at := &pb.Point{Attempt: 1, Step: 10}
	heir := []*pb.Entry{
		{Body: &pb.Entry_Facts{Facts: &pb.Facts{}}, Launch: &pb.Launch{FirstAttempt: 2, Origin: &pb.Origin{Run: "first", Lineage: &pb.Lineage{}, At: at}}},
		certified(&pb.Certificate{Attempt: 2, Step: 20, Ancestors: []*pb.Point{at}}),
	}
	sound := []*pb.Entry{certified(&pb.Certificate{Attempt: 1, Step: 10})}
	tainted := append(slices.Clone(sound), &pb.Entry{Body: &pb.Entry_Taint{Taint: &pb.Taint{FirstBad: &pb.Point{Attempt: 1, Step: 5}}}})
	for want, entries := range map[standing.Level][]*pb.Entry{standing.Sound: sound, standing.Tainted: tainted, standing.Unknown: nil} {
		first, err1 := ToFacts("first", entries, unknownOrigin)
		second, err2 := ToFacts("second", heir, func(*pb.Origin) fact.ID { return first.Checkpoints["saved"] })
		got := standing.NewIndex(slices.Concat(first.Facts, second.Facts)...).Of(second.Checkpoints["saved"])
		if err := errors.Join(err1, err2); err != nil || got.Level != want {
			t.Errorf("got %v, want %s (%v)", got, want, err)
		}
	}
}
