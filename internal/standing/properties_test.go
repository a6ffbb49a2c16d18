package standing

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var histories = flag.Uint64("histories", 400, "how many histories each property is tried on")

// story is a random history, in the words of the transcripts. A seed decides all of it.
type story struct {
	*rand.Rand
	*script
	lines, saves []string
}

func (s *story) tell(format string, args ...any) {
	s.lines = append(s.lines, fmt.Sprintf(format, args...))
	s.say(s.lines[len(s.lines)-1])
}

func (s *story) one(of ...string) string { return of[s.IntN(len(of))] }
func (s *story) chip() string            { return fmt.Sprint("h", s.IntN(3)) }
func (s *story) someState() string       { return s.one(s.saves...) }

func (s *story) someSteps() string {
	at, attempt := int(s.point(s.someState()).Step+1), 1+s.IntN(len(s.segments))
	later := fmt.Sprintf("-a%d/%d", attempt+s.IntN(4), at+5)
	return fmt.Sprintf("a%d/%d%s", attempt, max(1, at-s.IntN(40)), s.one("", "-", fmt.Sprint("-", at+5), later, later))
}

func (s *story) train(name string) {
	start, from := 0, ""
	if len(s.saves) > 0 && s.IntN(8) > 0 {
		state := s.someState()
		start, from = int(s.state(state).Step), "from="+state
	}
	s.tell("segment %s %s", name, from)
	for step := start + 10*s.IntN(2); step <= start+30; step += 10 {
		for _, suffix := range []string{"", "b"}[:1+s.IntN(5)/4] {
			s.saves = append(s.saves, fmt.Sprintf("%s/%d%s", name, step, suffix))
			s.tell("save %s %s", s.saves[len(s.saves)-1], s.one("", "", "", "", "clean"))
		}
	}
}

func (s *story) find() {
	switch kind := s.one(append(slices.Sorted(maps.Keys(kinds)), "verdict", "verdict", "halt")...); kind {
	case "rejected", "refuted":
		s.tell("%s of=%s", kind, s.someState())
	case "halt":
		s.tell("halt last=%d", 1+s.IntN(len(s.segments)))
	default:
		s.tell("%s steps=%s chips=%s", kind, s.someSteps(), s.one("", s.chip(), s.chip(), s.chip()+","+s.chip()))
	}
}

func (s *story) answerSomething() {
	switch n := s.IntN(6); {
	case n == 0:
		s.tell("verify %s %s", s.someState(), s.one("", "framework"))
	case n == 1 && len(s.Halts) > 0:
		s.tell("lift trust=%s at=%s", s.someState(), s.one("", s.someState()))
	default:
		s.tell("clear %s steps=%s,%s", s.chip(), s.someSteps(), s.one(s.someSteps(), "a0/0-"+s.someState()))
	}
}

// forEachStory shows the lines of the first story that fails.
func forEachStory(t *testing.T, check func(*story)) {
	for seed := range *histories {
		s := &story{Rand: rand.New(rand.NewPCG(seed, 0)), script: newScript(t)}
		for attempt := range 2 + s.IntN(6) {
			s.train(fmt.Sprint("a", attempt+1))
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

func TestStoriesReachEveryLevel(t *testing.T) {
	seen := map[Level]bool{}
	forEachStory(t, func(s *story) {
		for _, c := range Of(s.Facts) {
			seen[c.Level] = true
		}
	})
	if len(seen) != int(Tainted)+1 {
		t.Errorf("they reach only %v", seen)
	}
}

func mixed[T any](r *rand.Rand, all []T) []T {
	all = slices.Concat(all, all[r.IntN(len(all)+1):])
	r.Shuffle(len(all), func(a, b int) { all[a], all[b] = all[b], all[a] })
	return all
}

func TestOrderAndDuplicatesChangeNoAnswer(t *testing.T) {
	forEachStory(t, func(s *story) {
		before := Of(s.Facts)
		for chip, periods := range s.Cleared {
			s.Cleared[chip] = mixed(rand.New(rand.NewPCG(1, 1)), periods)
		}
		for _, c := range s.Checkpoints {
			c.Findings = mixed(s.Rand, c.Findings)
		}
		f := Facts{mixed(s.Rand, s.Checkpoints), mixed(s.Rand, s.Findings), s.Cleared, mixed(s.Rand, s.Halts)}
		for i, after := range Of(f) {
			if i := slices.Index(s.Checkpoints, f.Checkpoints[i]); after != before[i] {
				t.Errorf("%s went from %v to %v", s.names[i], before[i], after)
			}
		}
	})
}

func TestStandingDependsOnNoOtherUnprovedCheckpoint(t *testing.T) {
	forEachStory(t, func(s *story) {
		few := s.Facts
		proved := slices.DeleteFunc(slices.Clone(s.Checkpoints), func(c *Checkpoint) bool { return !c.Proved })
		for i, c := range Of(s.Facts) {
			few.Checkpoints = slices.Concat(s.Checkpoints[i:i+1], proved)
			if alone := Of(few)[0]; alone != c {
				t.Errorf("%s is %v alone, and %v among all", s.names[i], alone, c)
			}
		}
	})
}

func TestFindingsInOtherWordsChangeNoLevel(t *testing.T) {
	forEachStory(t, func(s *story) {
		before := Of(s.Facts)
		for _, f := range s.Findings {
			f.Detail = s.one("", fmt.Sprint(s.Int()))
			for i := range f.Accused {
				f.Accused[i].Name = s.chip()
			}
		}
		if !slices.EqualFunc(before, Of(s.Facts), func(a, b Standing) bool { return a.Level == b.Level }) {
			t.Error("the levels differ")
		}
	})
}

func TestOneMoreFindingNeverImprovesAStanding(t *testing.T) {
	forEachStory(t, func(s *story) {
		for range 5 {
			before := Of(s.Facts)
			s.find()
			for i, c := range Of(s.Facts) {
				if c.Level < before[i].Level || before[i].BeyondProof && !c.BeyondProof {
					t.Errorf("%s went from %v to %v", s.names[i], before[i], c)
				}
			}
		}
	})
}

// The lack of a finding, or of an operator's newer choice, cannot show. That is why a reader must have the whole ledger.
func TestMissingFactNeverGivesAPass(t *testing.T) {
	forEachStory(t, func(s *story) {
		whole := Of(s.Facts)
		for range 10 {
			for _, c := range s.Checkpoints {
				c.Proved = c.Proved && s.IntN(8) > 0
			}
			chip := chipNamed(s.chip()).ID
			s.Cleared[chip] = slices.DeleteFunc(s.Cleared[chip], func(Period) bool { return s.IntN(3) == 0 })
			if i := s.IntN(10); i < len(s.Halts) {
				s.Halts[i].Lift = nil
			}
			for i, c := range Of(s.Facts) {
				if c.Level == Sound && whole[i].Level != Sound {
					t.Errorf("%s is sound, but in truth %v", s.names[i], whole[i])
				}
			}
		}
	})
}

func TestForgettingWhatLedToAnAttemptNeverGivesAPass(t *testing.T) {
	forEachStory(t, func(s *story) {
		s.Findings = slices.DeleteFunc(s.Findings, func(f *Finding) bool { return f.Kind == Spoiled || f.Kind == Alarm })
		s.Halts = nil
		whole, cutOff := Of(s.Facts), s.state(s.someState()).Segment
		*cutOff = Segment{Attempt: cutOff.Attempt, UnlistedFrom: &Point{Attempt: 1}}
		for i, c := range Of(s.Facts) {
			if c.Level == Sound && whole[i].Level != Sound {
				t.Errorf("without the ancestors of attempt %d, %s is sound, but in truth %v", cutOff.Attempt, s.names[i], whole[i])
			}
		}
	})
}

func TestAProofMakesACheckpointSoundUnlessItIsBeyondProof(t *testing.T) {
	forEachStory(t, func(s *story) {
		for i, before := range Of(s.Facts) {
			c := s.Checkpoints[i]
			was := c.Proved
			c.Proved = true
			if after := Of(s.Facts)[i]; before.BeyondProof == (after.Level == Sound) {
				t.Errorf("%s is %v, and %v once it is proved", s.names[i], before, after)
			}
			c.Proved = was
		}
	})
}

// The function skips findings and segments where it can. This looks at every finding for every step.
func TestLevelsAreThoseOfAPlainWalkThroughEveryStep(t *testing.T) {
	forEachStory(t, func(s *story) {
		s.Findings, s.Halts = slices.DeleteFunc(s.Findings, func(f *Finding) bool { return !f.Kind.isProvable() }), nil
		for _, c := range s.Checkpoints {
			c.Proved, c.Findings = false, nil
		}
		for i, got := range Of(s.Facts) {
			want := Sound
			for at := s.Checkpoints[i].State; at.Segment != nil; at = at.start() {
				for step := (Point{at.Attempt, at.Step}); step.Step > at.StartStep; step.Step-- {
					has := func(p Period) bool { return p.First.compare(step) <= 0 && step.compare(p.Last) <= 0 }
					uncleared := func(chip Chip) bool { return !slices.ContainsFunc(s.Cleared[chip.ID], has) }
					for _, f := range s.Findings {
						if has(f.During) && (f.Kind == Dissent || len(f.Accused) == 0 || slices.ContainsFunc(f.Accused, uncleared)) {
							want = max(want, f.Kind.level())
						}
					}
				}
			}
			steps, hasOthers := ToClear(s.Facts, s.Checkpoints[i], len(s.segments))
			if got.Level != want || (want == Sound) != (len(steps) == 0 && !hasOthers) {
				t.Errorf("%s is %s, with %v to clear, and should be %s", s.names[i], got.Level, steps, want)
			}
		}
	})
}
