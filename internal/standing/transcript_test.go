package standing

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/pb/factpb"
)

// TestTranscripts plays the files in testdata. -rewrite updates them. The lines under a command are facts, which are
// added before it answers.
//
//	standings [run=]                                 the run's checkpoints, newest first
//	resume|restart|keep [run=] [accept=] [tolerate=] [lost=(CHECKPOINT,…)] [offline]
//	arrive                                           like standings, once the facts that were marked `late` have come
//
// A segment is named by its run's letter and its attempt, as a2, and begins at the time of its attempt unless told. A
// checkpoint is SEGMENT/STEP, with any suffix for another save. Steps are a2/5, a2/5-9 or a2/5-. h2w1 is a chip of h2.
//
//	segment NAME [on=CHIP,…] [from=CHECKPOINT,…] [continues=SEGMENT/STEP] [step=] [began=]
//	save CHECKPOINT,… GRADE [uncertified] [passed=SEGMENT/STEP]
//	certify CHECKPOINT GRADE
//	verify CHECKPOINT [framework]                    a proof, and a clean copy
//	KIND CASE [steps=] [of=CHECKPOINT] [chips=] [reach=] [last=ATTEMPT] [run=] [ends=CASE]   a finding, or an outcome with it
//	outcome CASE
//	clear CHIP steps= [excuse=CASE through=SEGMENT/STEP]
//	repair CASE at=TIME [knows=SEGMENT]
//	trust CASE,… number= [of=CHECKPOINT] [lifted=SEGMENT/STEP]
//
// With `newer`, a line's facts have a field that only a later release knows.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s, ix := newScript(t), NewIndex()
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			for line := range strings.Lines(d.Input) {
				s.say(line)
			}
			if d.Cmd == "arrive" {
				s.facts = append(s.facts, s.late...)
			}
			for _, f := range s.facts {
				ix.Add(f)
			}
			return s.answer(ix, d)
		})
	})
}

// script turns lines into facts.
type script struct {
	testing.TB
	facts, late []*fact.Fact
	ids         map[string][]byte
	names       map[fact.ID]string
	// Each run's last roster, and its chips.
	roster map[string][]byte
	chips  map[string][]string
	// args and words are those of the present line.
	args  map[string]string
	words []string
}

func newScript(t testing.TB) *script {
	return &script{TB: t, ids: map[string][]byte{}, names: map[fact.ID]string{}, roster: map[string][]byte{}, chips: map[string][]string{}}
}

func digest(text string) []byte { sum := sha256.Sum256([]byte(text)); return sum[:] }
func runID(name string) []byte  { return digest(name[:1])[:fact.RandomBytes] }
func list(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return r == ',' })
}

func chipNamed(name string) *factpb.Chip {
	name, serial, _ := strings.Cut(name, ":")
	host, _, _ := strings.Cut(name, "w")
	return &factpb.Chip{Host: host, Name: name, Serial: cmp.Or(serial, name)}
}

func (s *script) number(text string) uint32 {
	n, err := strconv.ParseUint(cmp.Or(strings.TrimRight(text, "abcdefghijklmnopqrstuvwxyz-"), "0"), 10, 32)
	if err != nil {
		s.Fatal(err)
	}
	return uint32(n)
}

func (s *script) ref(name string) []byte {
	if name != "" && s.ids[name] == nil {
		s.Fatalf("%s has not been stated", name)
	}
	return s.ids[name]
}

func (s *script) state(text string) *factpb.State {
	if segment, step, ok := strings.Cut(text, "/"); ok {
		return &factpb.State{Segment: s.ref(segment), Step: s.number(step)}
	}
	return nil
}

func (s *script) steps() (all []*factpb.Steps) {
	for _, text := range list(s.args["steps"]) {
		first, last, isRange := strings.Cut(text, "-")
		at := s.state(first)
		steps := &factpb.Steps{Segment: at.Segment, After: at.Step - 1, Through: at.Step}
		if isRange {
			steps.Through = cmp.Or(s.number(last), math.MaxUint32)
		}
		all = append(all, steps)
	}
	return all
}

func (s *script) has(word string) bool { return slices.Contains(s.words, word) }

func (s *script) add(run string, content *factpb.Fact) *fact.Fact {
	if content.Run = runID(cmp.Or(s.args["run"], run)); s.has("newer") {
		content.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	}
	f, err := fact.New(content)
	if err != nil {
		s.Fatalf("%v: %v", s.words, err)
	}
	if s.has("late") {
		s.late = append(s.late, f)
	} else {
		s.facts = append(s.facts, f)
	}
	return f
}

func (s *script) name(name string, f *fact.Fact) { s.ids[name], s.names[f.ID()] = f.Ref(), name }

func (s *script) say(line string) {
	s.words, s.args = strings.Fields(line), map[string]string{}
	for _, word := range s.words {
		key, value, _ := strings.Cut(word, "=")
		s.args[key] = value
	}
	switch verb, subject := s.words[0], s.words[1]; verb {
	case "segment":
		s.segment(subject)
	case "save":
		for _, name := range list(subject) {
			s.save(name, pb.Grade(pb.Grade_value[s.words[2]]))
		}
	case "verify":
		s.add(subject, &factpb.Fact{Body: &factpb.Fact_Proof{Proof: &factpb.Proof{Checkpoint: s.ref(subject), ComparedPassed: !s.has("framework")}}})
		s.save(subject+"-copy", pb.Grade_clean)
	case "certify":
		c := &factpb.Certificate{Checkpoint: s.ref(subject), Grade: pb.Grade(pb.Grade_value[s.words[2]])}
		s.add(subject, &factpb.Fact{Body: &factpb.Fact_Certificate{Certificate: c}})
	case "outcome":
		s.add("a", &factpb.Fact{Body: &factpb.Fact_Outcome{Outcome: &factpb.Outcome{Case: subject}}})
	case "clear":
		c := &factpb.Clearance{Chip: chipNamed(subject), Steps: s.steps(), ExcusedCases: list(s.args["excuse"]), ExcusedThrough: s.state(s.args["through"])}
		s.add("a", &factpb.Fact{Body: &factpb.Fact_Clearance{Clearance: c}})
	case "repair":
		r := &factpb.Repair{Cases: list(subject), UnixMs: uint64(s.number(s.args["at"]))}
		for _, name := range list(s.args["knows"]) {
			r.BegunBefore = append(r.BegunBefore, s.ref(name))
		}
		s.add("a", &factpb.Fact{Body: &factpb.Fact_Repair{Repair: r}})
	case "trust":
		t := &factpb.Trust{Halts: list(subject), Number: s.number(s.args["number"]), Checkpoint: s.ref(s.args["of"]), LiftedAt: s.state(s.args["lifted"])}
		s.add("a", &factpb.Fact{Body: &factpb.Fact_Trust{Trust: t}})
	default:
		s.finding(verb, subject)
	}
}

func (s *script) segment(name string) {
	run, on := name[:1], list(cmp.Or(s.args["on"], "h0w0,h1w0"))
	without := func(names, others []string) (chips []fact.Chip) {
		for _, name := range names {
			if chip := chipNamed(name); !slices.Contains(others, name) {
				chips = append(chips, fact.ChipOf(chip.Host, chip.Serial))
			}
		}
		return chips
	}
	if !slices.Equal(on, s.chips[run]) {
		chain, err := fact.Rosters(runID(run), s.roster[run], without(on, s.chips[run]), without(s.chips[run], on))
		if err != nil {
			s.Fatal(err)
		}
		if s.roster[run], s.chips[run] = chain[0].Ref(), on; s.has("late-roster") {
			s.late = append(s.late, chain...)
		} else {
			s.facts = append(s.facts, chain...)
		}
	}
	segment := &factpb.Segment{
		Nonce: digest(name)[:fact.RandomBytes], Attempt: s.number(name[1:]), Roster: s.roster[run], Continues: s.state(s.args["continues"]),
		BeganUnixMs: uint64(s.number(cmp.Or(s.args["began"], name[1:]))),
	}
	from := list(s.args["from"])
	for _, parent := range from {
		segment.Parents = append(segment.Parents, s.ref(parent))
	}
	if segment.StartStep = s.state(cmp.Or(s.args["continues"], append(from, "")[0])).GetStep(); s.args["step"] != "" {
		segment.StartStep = s.number(s.args["step"])
	}
	s.name(name, s.add(run, &factpb.Fact{Body: &factpb.Fact_Segment{Segment: segment}}))
}

func (s *script) save(name string, grade pb.Grade) {
	c := &factpb.Checkpoint{State: s.state(name), Manifest: digest(name), Earned: grade, LastPassedSample: s.state(s.args["passed"])}
	if s.name(name, s.add(name, &factpb.Fact{Body: &factpb.Fact_Checkpoint{Checkpoint: c}})); grade > pb.Grade_tainted && !s.has("uncertified") {
		s.add(name, &factpb.Fact{Body: &factpb.Fact_Certificate{Certificate: &factpb.Certificate{Checkpoint: s.ref(name), Grade: grade}}})
	}
}

func (s *script) finding(kind, name string) {
	f := &factpb.Finding{
		Kind: factpb.Finding_Kind(factpb.Finding_Kind_value[kind]), Case: name, Steps: s.steps(), Checkpoint: s.ref(s.args["of"]),
		Reach: factpb.Finding_Reach(factpb.Finding_Reach_value[s.args["reach"]]), LastAttempt: s.number(s.args["last"]),
	}
	for _, chip := range list(s.args["chips"]) {
		f.Accused = append(f.Accused, chipNamed(chip))
	}
	if ends := s.args["ends"]; ends != "" {
		s.add("a", &factpb.Fact{Body: &factpb.Fact_Outcome{Outcome: &factpb.Outcome{Case: ends, Instead: []*factpb.Finding{f}}}})
	} else {
		s.add("a", &factpb.Fact{Body: &factpb.Fact_Finding{Finding: f}})
	}
}

func (s *script) answer(ix *Index, d *datadriven.TestData) string {
	args := map[string][]string{}
	for _, arg := range d.CmdArgs {
		args[arg.Key] = arg.Vals
	}
	arg := func(key, otherwise string) string { return append(args[key], otherwise)[0] }
	q := Query{Run: runID(arg("run", "a")), Offline: d.HasArg("offline"), Lost: map[fact.ID]bool{}}
	for q.Tolerate.String() != arg("tolerate", "sound") {
		q.Tolerate++
	}
	for _, name := range args["lost"] {
		q.Lost[fact.ID(s.ref(name))] = true
	}
	var out strings.Builder
	show := func(c Choice) {
		if c.Chosen == nil {
			fmt.Fprintln(&out, "nothing:", c.Reason)
		} else {
			fmt.Fprintf(&out, "%s: %s\n", s.names[c.Chosen.Checkpoint], c.Reason)
		}
		if c.Unproved != nil {
			fmt.Fprintln(&out, "unproved:", s.names[c.Unproved.Checkpoint])
		}
	}
	switch d.Cmd {
	case "standings", "arrive":
		for _, c := range ix.All(q.Run) {
			if fmt.Fprint(&out, s.names[c.Checkpoint], " ", c.Grade); c.Level != Sound {
				fmt.Fprintf(&out, ", %s: %s", c.Level, c.Reason)
			}
			if c.ToProve != nil && *c.ToProve != c.Checkpoint {
				fmt.Fprintf(&out, " (verify %s)", s.names[*c.ToProve])
			}
			fmt.Fprintln(&out)
		}
	case "resume":
		show(ix.Resume(q, pb.Grade(pb.Grade_value[arg("accept", "clean")])))
	case "restart":
		show(ix.Restart(q))
	case "keep":
		kept := ix.Keep(q)
		for _, c := range ix.All(q.Run) {
			fmt.Fprintf(&out, "%s: %s\n", s.names[c.Checkpoint], cmp.Or(kept[c.Checkpoint], "-"))
		}
	default:
		s.Fatalf("unknown command %q", d.Cmd)
	}
	return out.String()
}
