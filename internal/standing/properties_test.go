package standing

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/pb/factpb"
)

var histories = flag.Uint64("histories", 150, "how many histories each property is tried on")

// story is a random history of two runs, in the words of the transcripts. A seed decides all of it.
type story struct {
	*rand.Rand
	*script
	lines           []string
	segments, saves []string
}

func (s *story) tell(format string, args ...any) {
	s.lines = append(s.lines, fmt.Sprintf(format, args...))
	s.say(s.lines[len(s.lines)-1])
}

func (s *story) one(of ...string) string { return of[s.IntN(len(of))] }
func (s *story) chip() string            { return fmt.Sprintf("h%dw%d", s.IntN(4), s.IntN(2)) }
func (s *story) someCase() string        { return fmt.Sprint("case", s.IntN(6)) }
func (s *story) someState() string       { return s.one(s.saves...) }

func (s *story) someSteps() string {
	at := s.number(strings.Split(s.someState(), "/")[1]) + 1
	return fmt.Sprintf("%s/%d%s", s.one(s.segments...), max(1, int(at)-s.IntN(20)), s.one("", "-", fmt.Sprint("-", at+5)))
}

func (s *story) train(name string) {
	start, from := 0, ""
	if len(s.saves) > 0 && s.IntN(8) > 0 {
		state := s.someState()
		start, from = int(s.state(state).Step), s.one("from="+state, "from="+state, "from="+state+","+s.someState(), "continues="+state)
	}
	s.tell("segment %s on=%s,%s %s", name, s.chip(), s.chip(), from)
	for step := start + 10*s.IntN(2); step <= start+30; step += 10 {
		for _, suffix := range []string{"", "b"}[:1+s.IntN(5)/4] {
			s.saves = append(s.saves, fmt.Sprintf("%s/%d%s", name, step, suffix))
			s.tell("save %s %s %s", s.saves[len(s.saves)-1], s.one("screened", "screened", "screened", "sampled", "clean"), s.one("", "", "", "", "uncertified"))
		}
	}
	s.segments = append(s.segments, name)
}

func (s *story) find() {
	switch kind := s.one("alarm", "spoiled", "missed", "dissent", "rejected", "refuted", "unfollowed", "verdict", "verdict", "suspicion", "halt"); kind {
	case "rejected", "refuted", "unfollowed":
		s.tell("%s %s of=%s", kind, s.someCase(), s.someState())
	case "verdict", "suspicion":
		s.tell("%s %s chips=%s reach=%s run=%s", kind, s.someCase(), s.chip(), s.one("host_and_serial", "serial", "host"), s.one("a", "b"))
	case "halt":
		s.tell("halt %s last=%d run=%s", s.someCase(), 1+s.IntN(len(s.segments)), s.one("a", "b"))
	default:
		s.tell("%s %s steps=%s chips=%s", kind, s.someCase(), s.someSteps(), s.one("", s.chip()))
	}
}

func (s *story) answerSomething() {
	switch s.IntN(6) {
	case 0:
		s.tell("verify %s %s", s.someState(), s.one("", "framework"))
	case 1:
		s.tell("outcome %s", s.someCase())
	case 2:
		s.tell("repair %s at=%d", s.someCase(), 1+s.IntN(len(s.segments)))
	case 3:
		s.tell("trust %s number=%d of=%s lifted=%s", s.someCase(), 1+s.IntN(2), s.someState(), s.one("", s.someState()))
	case 4:
		s.tell("clear %s steps=%s,%s", s.chip(), s.someSteps(), s.someSteps())
	default:
		s.tell("clear %s steps=%s excuse=%s through=%s", s.chip(), s.someSteps(), s.someCase(), s.someState())
	}
}

// forEachStory shows the lines of the first story that fails.
func forEachStory(t *testing.T, check func(*story)) {
	for seed := range *histories {
		s := &story{Rand: rand.New(rand.NewPCG(seed, 0)), script: newScript(t)}
		for attempt := range 2 + s.IntN(6) {
			s.train(fmt.Sprint(s.one("a", "a", "b"), attempt+1))
		}
		for range s.IntN(6) {
			s.find()
		}
		for range s.IntN(10) {
			s.answerSomething()
		}
		if check(s); t.Failed() {
			t.Fatalf("seed %d:\n%s", seed, strings.Join(s.lines, "\n"))
		}
	}
}

func standingsOf(facts []*fact.Fact) []Standing {
	ix := NewIndex(facts...)
	return append(ix.All(runID("a")), ix.All(runID("b"))...)
}

func queries() (all []Query) {
	for _, run := range []string{"a", "b"} {
		for level := Sound; level <= Withdrawn; level++ {
			all = append(all, Query{Run: runID(run), Tolerate: level}, Query{Run: runID(run), Tolerate: level, Offline: true})
		}
	}
	return all
}

func choices(ix *Index, q Query) []Choice {
	return []Choice{ix.Resume(q, pb.Grade_clean), ix.Resume(q, pb.Grade_screened), ix.Resume(q, pb.Grade_sampled), ix.Restart(q)}
}

func everyAnswer(facts []*fact.Fact) []any {
	ix, all := NewIndex(facts...), []any{standingsOf(facts)}
	for _, q := range queries() {
		all = append(all, choices(ix, q), ix.Keep(q))
	}
	return all
}

func TestStoriesReachEveryLevel(t *testing.T) {
	seen := map[Level]bool{}
	forEachStory(t, func(s *story) {
		for _, c := range standingsOf(s.facts) {
			seen[c.Level] = true
		}
	})
	if len(seen) != int(Tainted)+1 {
		t.Errorf("they reach only %v", seen)
	}
}

func TestOrderAndDuplicatesChangeNoAnswer(t *testing.T) {
	forEachStory(t, func(s *story) {
		mixed := slices.Concat(s.facts, s.facts[s.IntN(len(s.facts)):])
		s.Shuffle(len(mixed), func(a, b int) { mixed[a], mixed[b] = mixed[b], mixed[a] })
		if !reflect.DeepEqual(everyAnswer(s.facts), everyAnswer(mixed)) {
			t.Error("the answers differ")
		}
	})
}

func TestStandingIsTheSameAloneAsAmongAll(t *testing.T) {
	forEachStory(t, func(s *story) {
		ix := NewIndex(s.facts...)
		for _, c := range standingsOf(s.facts) {
			if alone := ix.Of(c.Checkpoint); !reflect.DeepEqual(alone, c) {
				t.Errorf("%s is %v alone, and %v among all", s.names[c.Checkpoint], alone, c)
			}
		}
	})
}

func TestMovingAFolderChangesNoAnswer(t *testing.T) {
	forEachStory(t, func(s *story) {
		before := everyAnswer(s.facts)
		for _, name := range append(s.saves, "") {
			label := &factpb.Label{Checkpoint: s.ref(name), Name: s.one("llama", "other"), Path: s.one("/runs/a", "/moved/a-verified"), SeenUnixMs: s.Uint64()}
			s.add(s.one("a", "b"), &factpb.Fact{Body: &factpb.Fact_Label{Label: label}})
		}
		if !reflect.DeepEqual(before, everyAnswer(s.facts)) {
			t.Error("the answers differ")
		}
	})
}

func TestFindingsInOtherWordsChangeNoLevel(t *testing.T) {
	forEachStory(t, func(s *story) {
		var reworded []*fact.Fact
		for _, f := range s.facts {
			content := proto.CloneOf(f.Content())
			if found := content.GetFinding(); found != nil {
				found.Detail = fmt.Sprint(s.Int())
				for _, chip := range found.Accused {
					chip.Name = s.chip()
				}
			}
			f, _ = fact.New(content)
			reworded = append(reworded, f)
		}
		if !slices.EqualFunc(standingsOf(s.facts), standingsOf(reworded), func(a, b Standing) bool { return a.Level == b.Level }) {
			t.Error("the levels differ")
		}
	})
}

func TestOneMoreFindingNeverImprovesAStanding(t *testing.T) {
	forEachStory(t, func(s *story) {
		for range 5 {
			before := standingsOf(s.facts)
			s.find()
			for i, c := range standingsOf(s.facts) {
				if c.Level < before[i].Level || c.Grade != before[i].Grade {
					t.Errorf("%s went from %v to %v", s.names[c.Checkpoint], before[i], c)
				}
			}
		}
	})
}

// The lack of a finding, or of an operator's newer choice, cannot show. That is why a reader must have the whole ledger.
func TestMissingFactNeverGivesAPass(t *testing.T) {
	forEachStory(t, func(s *story) {
		whole := NewIndex(s.facts...)
		for range 10 {
			some := slices.DeleteFunc(slices.Clone(s.facts), func(f *fact.Fact) bool {
				return f.Content().GetFinding() == nil && f.Content().GetTrust() == nil && s.IntN(15) == 0
			})
			for _, c := range standingsOf(some) {
				if known := whole.Of(c.Checkpoint); c.Level == Sound && known.Level != Sound || c.Grade > known.Grade {
					t.Errorf("%s is %v, but in truth %v", s.names[c.Checkpoint], c, known)
				}
			}
		}
	})
}

func TestNoDescendantOfAMissingFactGetsAPass(t *testing.T) {
	forEachStory(t, func(s *story) {
		gone := fact.ID(s.ref(s.one(s.one(s.segments...), s.someState())))
		cutOff := map[fact.ID]bool{gone: true}
		for _, f := range s.facts { // Parents come first.
			segment, saved := f.Content().GetSegment(), f.Content().GetCheckpoint()
			for _, id := range append([][]byte{segment.GetContinues().GetSegment(), saved.GetState().GetSegment()}, segment.GetParents()...) {
				cutOff[f.ID()] = cutOff[f.ID()] || id != nil && cutOff[fact.ID(id)]
			}
		}
		ix := NewIndex(slices.DeleteFunc(s.facts, func(f *fact.Fact) bool { return f.ID() == gone })...)
		for _, name := range s.saves {
			if c := ix.Of(fact.ID(s.ref(name))); cutOff[c.Checkpoint] && c.Level < Unknown {
				t.Errorf("without %s, %s is %v", s.names[gone], name, c)
			}
		}
	})
}

func TestAdvisedProofMakesACheckpointSound(t *testing.T) {
	forEachStory(t, func(s *story) {
		for _, c := range standingsOf(s.facts) {
			if c.ToProve == nil {
				continue
			}
			proof, _ := fact.New(&factpb.Fact{Run: runID("a"), Body: &factpb.Fact_Proof{Proof: &factpb.Proof{Checkpoint: c.ToProve[:]}}})
			if after := NewIndex(append(slices.Clone(s.facts), proof)...).Of(c.Checkpoint); after.Level != Sound {
				t.Errorf("after a proof of %s, %s is %v", s.names[*c.ToProve], s.names[c.Checkpoint], after)
			}
		}
	})
}

func TestChoiceIsToleratedUsableAndKept(t *testing.T) {
	forEachStory(t, func(s *story) {
		ix := NewIndex(s.facts...)
		for _, q := range queries() {
			q.Lost = map[fact.ID]bool{fact.ID(s.ref(s.someState())): true, fact.ID(s.ref(s.someState())): true}
			kept := ix.Keep(q)
			for i, choice := range choices(ix, q) {
				for _, c := range []*Standing{choice.Chosen, choice.Unproved} {
					if c != nil && (c.Level > q.Tolerate || q.Lost[c.Checkpoint] || kept[c.Checkpoint] == "" || c.Grade == pb.Grade_pending && !q.Offline) {
						t.Errorf("choice %d for %+v is %s: %v", i, q, s.names[c.Checkpoint], c)
					}
				}
			}
			if c := ix.Resume(q, pb.Grade_clean).Chosen; c != nil && q.Tolerate == Sound && !c.Recommended() {
				t.Errorf("%s is recommended: %v", s.names[c.Checkpoint], c)
			}
		}
	})
}

// The index never builds a segment's list of chips. This does, and looks at every step.
func TestChipsInDoubtAreThoseOfPlainLists(t *testing.T) {
	for seed := range *histories {
		s := &story{Rand: rand.New(rand.NewPCG(seed, 1)), script: newScript(t)}
		chip := func() string { return fmt.Sprintf("h%dw0", s.IntN(300)) }
		named, wanted := map[string]bool{}, map[string]bool{}
		for i := range 100 { // More than fit in one word.
			name := chip()
			named[name] = true
			s.tell("verdict v%d chips=%s", i, name)
		}
		on := []string{"h0w0", "h1w0", "h2w0"}
		for attempt := 1; attempt <= 20; attempt++ {
			if spare := chip(); !slices.Contains(on, spare) {
				on[s.IntN(len(on))] = spare
			}
			s.tell("segment a%d on=%s", attempt, strings.Join(on, ","))
			s.tell("save a%d/4 screened", attempt)
			for _, name := range on {
				var cleared [5]bool
				for range s.IntN(5) {
					first := 1 + s.IntN(4)
					last := min(4, first+s.IntN(4))
					s.tell("clear %s steps=a%d/%d-%d", name, attempt, first, last)
					for step := first; step <= last; step++ {
						cleared[step] = true
					}
				}
				if named[name] && slices.Contains(cleared[1:], false) {
					wanted[fmt.Sprintf("a%d/4", attempt)] = true
				}
			}
		}
		for _, c := range standingsOf(s.facts) {
			if name := s.names[c.Checkpoint]; wanted[name] != (c.Level == Doubtful) {
				t.Fatalf("seed %d: %s is %v:\n%s", seed, name, c, strings.Join(s.lines, "\n"))
			}
		}
	}
}
