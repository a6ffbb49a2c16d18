package standing

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/replayaudit/replayaudit/internal/fact"
)

// TestTranscripts plays the files in testdata. -rewrite updates them. The lines under `standings` are facts, which are
// added before it lists the checkpoints, newest first.
//
// A segment is named by its attempt, as a2. A checkpoint is SEGMENT/STEP, with any suffix for another save. Steps are
// a2/5, a2/5-9, a2/5- or a2/5-a4/9.
//
//	segment NAME [from=SEGMENT/STEP] [step=] [unlisted=SEGMENT/STEP]
//	save CHECKPOINT,… [clean]
//	verify CHECKPOINT [framework]                    a proof, and a clean copy
//	KIND steps=|of=CHECKPOINT [chips=]               a finding
//	clear CHIP steps=
//	halt last=ATTEMPT
//	lift [trust=CHECKPOINT] [at=SEGMENT/STEP] [after=SEGMENT/STEP]      of the newest halt
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := newScript(t)
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			for line := range strings.Lines(d.Input) {
				s.say(line)
			}
			return s.answer()
		})
	})
}

var kinds = map[string]Kind{
	"doubted": Doubted, "suspicion": Suspicion, "verdict": Verdict, "refuted": Refuted, "dissent": Dissent, "missed": Missed,
	"unrostered": Unrostered, "unfollowed": Unfollowed, "alarm": Alarm, "spoiled": Spoiled, "rejected": Rejected,
}

// script turns lines into facts.
type script struct {
	testing.TB
	Facts
	segments map[string]*Segment
	names    []string // of the checkpoints
}

func newScript(t testing.TB) *script {
	return &script{TB: t, segments: map[string]*Segment{}, Facts: Facts{Cleared: map[fact.Chip][]Period{}}}
}

func list(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return r == ',' })
}

func chipNamed(name string) Chip { return Chip{fact.ChipOf(name, name), name} }

func (s *script) number(text string) uint32 {
	n, err := strconv.ParseUint(cmp.Or(strings.Trim(text, "abcdefghijklmnopqrstuvwxyz-"), "0"), 10, 32)
	if err != nil {
		s.Fatal(err)
	}
	return uint32(n)
}

func (s *script) point(text string) Point {
	segment, step, _ := strings.Cut(text, "/")
	return Point{s.number(segment), s.number(step)}
}

func (s *script) state(text string) State {
	segment, step, _ := strings.Cut(text, "/")
	return State{s.segments[segment], s.number(step)}
}

func (s *script) period(text string) Period {
	first, last, isRange := strings.Cut(text, "-")
	p := Period{s.point(first), s.point(first)}
	if strings.Contains(last, "/") {
		p.Last = s.point(last)
	} else if isRange {
		p.Last.Step = cmp.Or(s.number(last), math.MaxUint32)
	}
	return p
}

func (s *script) checkpoint(name string) *Checkpoint {
	return s.Checkpoints[slices.Index(s.names, name)]
}

func (s *script) save(name string, clean, compared bool) {
	s.names = append(s.names, name)
	s.Checkpoints = append(s.Checkpoints, &Checkpoint{State: s.state(name), Proved: clean, ComparedPassed: compared})
}

func (s *script) say(line string) {
	words, args := strings.Fields(line), map[string]string{}
	for _, word := range words {
		key, value, _ := strings.Cut(word, "=")
		args[key] = value
	}
	switch words[0] {
	case "segment":
		from := s.state(cmp.Or(args["from"], "/"+args["step"]))
		s.segments[words[1]] = &Segment{Attempt: s.number(words[1]), From: from.Segment, StartStep: from.Step}
		if text := args["unlisted"]; text != "" {
			s.segments[words[1]].UnlistedFrom = new(s.point(text))
		}
	case "save":
		for _, name := range list(words[1]) {
			s.save(name, slices.Contains(words, "clean"), slices.Contains(words, "clean"))
		}
	case "verify":
		s.checkpoint(words[1]).Proved = true
		s.save(words[1]+"-copy", true, !slices.Contains(words, "framework"))
	case "clear":
		for _, text := range list(args["steps"]) {
			s.Cleared[chipNamed(words[1]).ID] = append(s.Cleared[chipNamed(words[1]).ID], s.period(text))
		}
	case "halt":
		s.Halts = append(s.Halts, Halt{LastAttempt: s.number(args["last"])})
	case "lift":
		s.Halts[len(s.Halts)-1].Lift = &Lift{s.state(args["trust"]), s.state(args["at"]), s.point(args["after"])}
	default:
		f := &Finding{Kind: kinds[words[0]], During: s.period(args["steps"])}
		if f.Kind == 0 {
			s.Fatalf("%q says nothing", line)
		} else if !slices.Contains([]Kind{Spoiled, Missed, Dissent, Doubted, Rejected}, f.Kind) { // Those have words of their own.
			f.Detail = strings.Join(words, " ")
		}
		for _, name := range list(args["chips"]) {
			f.Accused = append(f.Accused, chipNamed(name))
		}
		if of := args["of"]; of != "" {
			s.checkpoint(of).Findings = append(s.checkpoint(of).Findings, f)
		} else {
			s.Findings = append(s.Findings, f)
		}
	}
}

func (s *script) answer() string {
	all, out := Of(s.Facts), strings.Builder{}
	for _, c := range slices.Backward(slices.SortedStableFunc(slices.Values(s.Checkpoints), func(a, b *Checkpoint) int {
		return Point{a.Attempt, a.Step}.compare(Point{b.Attempt, b.Step})
	})) {
		i := slices.Index(s.Checkpoints, c)
		if out.WriteString(s.names[i]); all[i].Level != Sound {
			fmt.Fprintf(&out, " %s: %s", all[i].Level, all[i].Reason)
		}
		fmt.Fprintln(&out)
	}
	return out.String()
}
