// Package standing says how far a checkpoint can be trusted. Every answer is a pure function of a run's facts: there
// is no clock, disk or network, and the order in which the facts came does not matter.
//
// A finding marks some steps or one checkpoint, and a mark on a step passes on to all that it led to. There are two sorts:
//
//   - A lasting mark says that numbers were wrong, or that the checks or the record cannot be relied on. It reaches
//     clean checkpoints too.
//   - A provable mark says that an error may have gone unseen. It ends where a proof or a clean certificate shows that
//     none did, or, if it is about a chip, where a clearance does.
//
// A checkpoint's level is that of its worst mark. Findings only add marks, so one more never improves a standing.
//
// # Files
//
//   - facts.go has what may be known.
//   - standing.go follows the marks along a checkpoint's ancestry, and marks.go weighs them and puts them in words.
//   - periods.go finds the steps that a finding marks, and halts.go those from before a halt.
package standing

import (
	"cmp"
	"slices"
)

// Level says how much speaks against a checkpoint, from best to worst.
type Level uint8

const (
	// Sound means that nothing does. Whether it is proved is a matter of its grade.
	Sound Level = iota
	// Doubtful means that an accused chip worked on it, or that its run was halted.
	Doubtful
	// Unknown means that some of its history cannot be followed.
	Unknown
	// Withdrawn means that a sample or a verifier points to an error in it. It is the worst that a person can accept.
	Withdrawn
	// Abandoned means that an operator went back past it after a halt.
	Abandoned
	// Suspended means that an alarm about it has yet to be heard.
	Suspended
	// Tainted means that it holds wrong numbers, or may, and that nothing can show otherwise.
	Tainted
)

func (l Level) String() string {
	return [...]string{"sound", "doubtful", "unknown", "withdrawn", "abandoned", "suspended", "tainted"}[l]
}

// Standing is all that follows from the facts about one checkpoint.
type Standing struct {
	Level Level
	// Reason says why the level is not Sound.
	Reason string
	// Kind is that of the finding which gives the level.
	Kind Kind
	// DoubtEnds is the end of the last segment with steps in doubt that led to it. A proof of any checkpoint that has
	// the same answers for those steps.
	DoubtEnds Point
	// BeyondProof says that it would not be Sound even if it were clean. AwaitsTrust says that a halt is a reason.
	BeyondProof, AwaitsTrust bool
	// StepsProved says that a proof has repeated its steps, though it may not have compared what this one holds.
	// Proved says that it has. Otherwise UnprovedFrom is the first attempt with steps that no proof speaks for.
	StepsProved, Proved bool
	UnprovedFrom        uint32
}

// Of returns the standings of a run's checkpoints, in the order of f.Checkpoints.
func Of(f Facts) []Standing {
	e, all := newEvaluation(f), make([]Standing, len(f.Checkpoints))
	for i, c := range f.Checkpoints {
		m := e.ofCheckpoint(c)
		worst := worse(m.lasting, m.provable)
		s := Standing{
			Level: worst.kind().level(), Reason: worst.reason(), Kind: worst.kind(), DoubtEnds: m.doubtEnds,
			BeyondProof: m.lasting.finding != nil, AwaitsTrust: m.awaitsTrust,
			StepsProved: c.Step > 0 && e.repeated[c.Segment] >= c.Step, Proved: m.unprovedFrom == 0, UnprovedFrom: m.unprovedFrom,
		}
		if s.AwaitsTrust && s.Level < Abandoned && e.wentBackPast(c.State) {
			s.Level, s.Reason = Abandoned, "the run was halted, and an operator chose a checkpoint that this one did not lead to"
		}
		all[i] = s
	}
	return all
}

// evaluation is one query. It looks at each segment once, and keeps nothing for the next, so there is no cache that a
// new fact could outdate.
type evaluation struct {
	periods
	halts     []Halt
	histories map[*Segment]*history
	// compared has the steps that a proof passed and compared, and repeated those of all proofs.
	compared, repeated lastSteps
	// provedSaves has the steps of each segment's proved checkpoints, in order.
	provedSaves map[*Segment][]uint32
	trusted     map[*Lift]lastSteps
}

func newEvaluation(f Facts) *evaluation {
	e := &evaluation{
		periods: newPeriods(f), halts: f.Halts, histories: map[*Segment]*history{}, compared: lastSteps{},
		repeated: lastSteps{}, provedSaves: map[*Segment][]uint32{}, trusted: map[*Lift]lastSteps{},
	}
	for _, c := range f.Checkpoints {
		if c.Proved {
			e.repeated.add(c.State, false)
			e.provedSaves[c.Segment] = append(e.provedSaves[c.Segment], c.Step)
		}
		if c.Proved && c.ComparedPassed {
			e.compared.add(c.State, false)
		}
	}
	for _, steps := range e.provedSaves {
		slices.Sort(steps)
	}
	return e
}

// lastSteps has, for each segment, its last step that led to any of some states.
type lastSteps map[*Segment]uint32

// add takes in one more state. With unlisted, it goes on to the segments that only may have led to it.
func (last lastSteps) add(at State, unlisted bool) {
	for ; at.Segment != nil; at = at.start() {
		before, seen := last[at.Segment]
		if last[at.Segment] = max(before, at.Step); seen || at.UnlistedFrom != nil && !unlisted {
			return
		}
	}
}

func (s *Segment) start() State { return State{s.From, s.StartStep} }

// marks are the worst of each sort on a state or a checkpoint.
type marks struct {
	lasting, provable mark
	// awaitsTrust says that it has steps from before a halt that no operator has trusted.
	awaitsTrust  bool
	doubtEnds    Point
	unprovedFrom uint32
}

// history is what is known about a segment.
type history struct {
	inherited                 marks
	lasting, provable, halted []span
}

func (e *evaluation) history(s *Segment) *history {
	if h := e.histories[s]; h != nil {
		return h
	}
	h := &history{halted: e.haltedSteps(s)}
	if s.From != nil {
		h.inherited = e.ofState(s.start(), false)
	}
	e.markSteps(h, s, false)
	e.histories[s] = h
	return h
}

func (e *evaluation) ofCheckpoint(c *Checkpoint) marks {
	m := e.ofState(c.State, true)
	for _, f := range slices.SortedFunc(slices.Values(c.Findings), compareFindings) {
		if f.Kind.isProvable() {
			m.provable = worse(m.provable, mark{finding: f})
		} else {
			m.lasting = worse(mark{finding: f}, m.lasting)
		}
	}
	if c.Proved {
		m.provable, m.doubtEnds, m.unprovedFrom = mark{}, Point{}, 0
	}
	return m
}

var beforeStart = &Finding{Kind: Unfollowed, Detail: "its history has a step from before the start of that step's own attempt"}

// ofState returns the marks on a state, either in memory or as it was saved.
func (e *evaluation) ofState(at State, saved bool) marks {
	start := at.StartStep
	if at.Step < start {
		return marks{lasting: mark{finding: beforeStart}}
	}
	h := e.history(at.Segment)
	m, halt := h.inherited, worstIn(h.halted, start, at.Step)
	m.lasting = worse(worse(m.lasting, worstIn(h.lasting, start, at.Step)), halt)
	m.awaitsTrust = m.awaitsTrust || halt.finding != nil
	if proved, ok := e.lastProved(at, saved); ok {
		m.provable, m.doubtEnds, m.unprovedFrom, start = mark{}, Point{}, 0, proved
	}
	if start < at.Step {
		m.unprovedFrom = cmp.Or(m.unprovedFrom, at.Attempt)
	}
	if own := worstIn(h.provable, start, at.Step); own.finding != nil {
		m.provable, m.doubtEnds = worse(m.provable, own), Point{at.Attempt, at.Step}
	}
	return m
}

// lastProved returns the last step of a segment, up to a given one, whose state is known to be right.
//
// A save can hold a wrong value that the next step replaces, and a framework can save one step several times with
// other contents. So the proof of one checkpoint speaks for the steps after it, but not for another save of its step.
func (e *evaluation) lastProved(at State, saved bool) (last uint32, ok bool) {
	last, steps := min(e.compared[at.Segment], at.Step), e.provedSaves[at.Segment]
	before, found := slices.BinarySearch(steps, at.Step)
	if found && !saved {
		before++
	}
	if before > 0 && steps[before-1] >= max(last, at.StartStep) {
		return steps[before-1], true
	}
	return last, last > at.StartStep
}

// Uncleared is some steps of an attempt that are in doubt on one chip's account.
type Uncleared struct {
	Chip
	Attempt, After, Through uint32
}

// ToClear returns the steps that a clearance could answer, in the newest few segments that led to a checkpoint. They
// may overlap. hasOthers says that only a proof answers some other doubt.
func ToClear(f Facts, c *Checkpoint, segments int) (all []Uncleared, hasOthers bool) {
	e := newEvaluation(f)
	for at := c.State; at.Segment != nil && !c.Proved; at = at.start() {
		proved, isProved := e.lastProved(at, at == c.State)
		h := &history{}
		e.markSteps(h, at.Segment, true)
		for _, steps := range h.provable {
			after, through := max(steps.after, proved, at.StartStep), min(steps.through, at.Step)
			if hasOthers = hasOthers || after < through && steps.chip == nil; after < through && steps.chip != nil {
				all = append(all, Uncleared{*steps.chip, at.Attempt, after, through})
			}
		}
		if isProved {
			break
		}
		if hasOthers, segments = hasOthers || h.inherited.provable.finding != nil, segments-1; segments == 0 {
			e.periods = newPeriods(Facts{Findings: slices.DeleteFunc(slices.Clone(f.Findings), (*Finding).isClearable)})
		}
	}
	return all, hasOthers
}
