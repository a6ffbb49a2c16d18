// Package standing says how far a checkpoint can be trusted, and which one to use. Every answer is a pure function of
// a set of facts: there is no clock, disk or network, and the order in which the facts came does not matter.
//
// A finding marks some steps or one checkpoint, and a mark passes on to all that they led to. There are two sorts:
//
//   - A lasting mark says that numbers were wrong, or that the checks or the record cannot be relied on. It reaches
//     clean checkpoints too.
//   - A provable mark says that an error may have gone unseen. It ends where a proof or a clean certificate shows that
//     none did, or, if it is about a chip, where a clearance does.
//
// A checkpoint's level is that of its worst mark. Findings only add marks, so one more never improves a standing.
// A fact that is referred to but missing is itself a mark, so it never gives a pass.
//
// # Files
//
//   - index.go files each fact under what it is about, and concludes nothing.
//   - standing.go follows the marks along a checkpoint's ancestry, and reasons.go puts them in words.
//   - chips.go marks the steps of accused chips, and halts.go those from before a halt.
//   - choose.go picks the checkpoints for `resume`, for a restart and for retention.
package standing

import (
	"bytes"
	"cmp"
	"math"

	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/pb/factpb"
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
	Checkpoint    fact.ID
	Attempt, Step uint32
	// Grade is its certificate's, or pending. It says how well the steps were checked, whatever was found later.
	Grade pb.Grade
	Level Level
	// Reason says why the level is not Sound.
	Reason string
	// ToProve is the checkpoint whose proof would make it Sound, if one would: itself, or one that led to it.
	ToProve *fact.ID
}

// Recommended reports whether it is clean, with nothing against it.
func (s Standing) Recommended() bool { return s.Grade == pb.Grade_clean && s.Level == Sound }

// Of returns the standing of a checkpoint.
func (ix *Index) Of(checkpoint fact.ID) Standing {
	e := newEvaluation(ix)
	return e.standing(cmp.Or(ix.nodes[checkpoint], &node{id: checkpoint}))
}

// mark is one reason not to trust something. The zero value is none.
type mark struct {
	level Level
	// Either a finding, or else the problem in words.
	finding *finding
	problem string
	// at is the segment or checkpoint that it is about, and step the first step that it reaches there.
	at   *node
	step uint32
}

// worse prefers the first in a tie. Callers go through marks in an order that depends only on the facts.
func worse(a, b mark) mark {
	if b.level > a.level {
		return b
	}
	return a
}

// span marks the steps of a segment that follow `after`, up to and with `through`.
type span struct {
	after, through uint32
	mark
}

// worstIn returns the worst mark on the steps that follow `after`, up to and with `through`.
func worstIn(spans []span, after, through uint32) (worst mark) {
	for _, s := range spans {
		if first := max(s.after, after); first < min(s.through, through) && s.level > worst.level {
			worst = s.mark
			worst.step = first + 1
		}
	}
	return worst
}

// marks are the worst of each sort on a state or a checkpoint.
type marks struct {
	lasting, provable mark
	// toProve is a checkpoint whose proof would end all provable marks. For a state in memory it may be nil.
	toProve *node
	// awaitsTrust says that it has steps from before a halt that no operator has trusted.
	awaitsTrust bool
}

func (m marks) worst() mark { return worse(m.lasting, m.provable) }

func (m marks) and(other marks) marks {
	if m.provable.level == Sound {
		m.toProve = other.toProve
	} else if other.provable.level != Sound {
		m.toProve = nil // Only a proof of what follows both ends both.
	}
	return marks{worse(m.lasting, other.lasting), worse(m.provable, other.provable), m.toProve, m.awaitsTrust || other.awaitsTrust}
}

// history is what is known about a segment.
type history struct {
	inherited         marks
	lasting, provable []span
	// halted are the lasting marks of halts.
	halted []span
	// training is the segment with which this one's training began in its run.
	training *node
}

// evaluation is one query. It looks at each segment and checkpoint of an ancestry once, and keeps nothing for the
// next, so there is no cache that a new fact could outdate.
type evaluation struct {
	*Index
	histories   map[*node]*history
	checkpoints map[*node]marks
	// compared has the last step of each segment that a proof passed and compared, for the runs in comparedIn.
	compared   map[*node]uint32
	comparedIn map[*run]bool
	trusted    map[*factpb.Trust]map[*node]uint32
	charges    *charges
}

func newEvaluation(ix *Index) *evaluation {
	return &evaluation{
		Index: ix, histories: map[*node]*history{}, checkpoints: map[*node]marks{}, compared: map[*node]uint32{},
		comparedIn: map[*run]bool{}, trusted: map[*factpb.Trust]map[*node]uint32{},
	}
}

func (e *evaluation) standing(c *node) Standing {
	m := e.ofCheckpoint(c)
	s := Standing{Checkpoint: c.id, Attempt: c.attempt(), Step: c.step(), Grade: c.grade, Level: e.level(c)}
	if s.Reason = m.worst().reason(c); s.Level == Abandoned {
		s.Reason = reasonAbandoned
	}
	if m.lasting.level == Sound && m.provable.level != Sound {
		id := m.toProve.id
		s.ToProve = &id
	}
	return s
}

func (e *evaluation) level(c *node) Level {
	m := e.ofCheckpoint(c)
	if m.awaitsTrust && e.wentBackPast(c) {
		return max(Abandoned, m.worst().level)
	}
	return m.worst().level
}

// ofCheckpoint ends, because ids are digests: no fact can be its own ancestor.
func (e *evaluation) ofCheckpoint(c *node) marks {
	m, done := e.checkpoints[c]
	if done {
		return m
	}
	if c.checkpoint == nil {
		m = missing(c, "checkpoint")
	} else {
		m = e.ofState(c.savedIn, c.step(), true).and(c.run.unreadMarks())
		if c.checkpoint.Earned <= pb.Grade_tainted {
			m.lasting = worse(m.lasting, mark{level: Tainted, problem: "the job could not vouch for every step that led to it"})
		}
	}
	for _, f := range c.findings {
		if f.isOver() {
			continue
		}
		if own := (mark{level: f.level(), finding: f, at: c}); f.isProvable() {
			m.provable, m.toProve = worse(own, m.provable), nil
		} else {
			m.lasting = worse(own, m.lasting)
		}
	}
	if m.toProve = cmp.Or(m.toProve, c); c.isProved() {
		m.provable = mark{}
	}
	e.checkpoints[c] = m
	return m
}

// ofState returns the marks on the state of a segment after a step, either in memory or as it was saved.
func (e *evaluation) ofState(s *node, step uint32, saved bool) marks {
	if s.segment == nil {
		return missing(s, "segment")
	}
	start := s.segment.StartStep
	if step < start {
		return marks{lasting: mark{level: Unknown, problem: "its history has a step from before the start of that step's own attempt"}}
	}
	h := e.history(s)
	m, halt := h.inherited, worstIn(h.halted, start, step)
	m.lasting = worse(worse(m.lasting, worstIn(h.lasting, start, step)), halt)
	m.awaitsTrust = m.awaitsTrust || halt.level != Sound
	if proved, ok := e.lastProved(s, step, saved); ok {
		m.provable, start = mark{}, proved
	}
	if own := worstIn(h.provable, start, step); own.level != Sound {
		m.provable, m.toProve = worse(m.provable, own), nil
	}
	return m
}

// lastProved returns the last step of a segment, up to a given one, whose state is known to be right.
//
// A save can hold a wrong value that the next step replaces, and a framework can save one step several times with
// other contents. So the proof of one checkpoint speaks for the steps after it, but not for another save of its step.
func (e *evaluation) lastProved(s *node, step uint32, saved bool) (last uint32, ok bool) {
	e.findCompared(s.run)
	if last = min(e.compared[s], step); last > s.segment.StartStep {
		ok = true
	}
	for _, c := range s.provedSaves {
		if at := c.step(); at >= max(last, s.segment.StartStep) && (at < step || at == step && !saved) {
			last, ok = at, true
		}
	}
	return last, ok
}

// findCompared follows a run's proofs back. They stop at another run's checkpoint, whose steps they did not repeat.
func (e *evaluation) findCompared(r *run) {
	if e.comparedIn[r] {
		return
	}
	e.comparedIn[r] = true
	for _, c := range r.checkpoints {
		if c.comparedPassed {
			r.addSteps(e.compared, c.savedIn, c.step())
		}
	}
}

// addSteps records, for each segment of the run, its last step that led to a state.
func (r *run) addSteps(last map[*node]uint32, s *node, step uint32) {
	if s == nil || s.segment == nil || s.run != r {
		return
	}
	before, seen := last[s]
	if last[s] = max(before, step); seen {
		return
	}
	r.addSteps(last, s.continues, s.segment.Continues.GetStep())
	for _, p := range s.parents {
		r.addSteps(last, p.savedIn, p.step())
	}
}

func (e *evaluation) history(s *node) *history {
	if h := e.histories[s]; h != nil {
		return h
	}
	h := &history{inherited: s.run.unreadMarks(), halted: e.haltedSteps(s), training: s}
	from := s.continues
	if from != nil {
		h.inherited = h.inherited.and(e.ofState(from, s.segment.Continues.Step, false))
	} else if len(s.parents) > 0 {
		from = s.parents[0].savedIn
	}
	for _, p := range s.parents {
		h.inherited = h.inherited.and(e.ofCheckpoint(p))
	}
	if from != nil && from.segment != nil && from.run == s.run {
		h.training = e.history(from).training
	}
	for _, f := range s.findings {
		if f.isOver() {
			continue
		}
		for _, steps := range f.Steps {
			if !bytes.Equal(steps.Segment, s.id[:]) {
				continue
			}
			if all := (span{steps.After, steps.Through, mark{level: f.level(), finding: f, at: s}}); f.isProvable() {
				h.provable = append(h.provable, unclearedOfAccused(all)...)
			} else {
				h.lasting = append(h.lasting, all)
			}
		}
	}
	h.provable = append(h.provable, e.stepsOfAccused(s)...)
	e.histories[s] = h
	return h
}

// allSteps marks a whole segment.
func allSteps(m mark) span { return span{0, math.MaxUint32, m} }

func (f *finding) level() Level {
	switch f.Kind {
	case factpb.Finding_spoiled, factpb.Finding_rejected:
		return Tainted
	case factpb.Finding_alarm:
		return Suspended
	case factpb.Finding_missed, factpb.Finding_dissent, factpb.Finding_refuted:
		return Withdrawn
	case factpb.Finding_verdict, factpb.Finding_suspicion, factpb.Finding_halt:
		return Doubtful
	}
	return Unknown
}

func (f *finding) isProvable() bool {
	return f.level() == Withdrawn || f.Kind == factpb.Finding_verdict || f.Kind == factpb.Finding_suspicion
}

// isOver reports whether a finding was provisional, and its case has had an outcome.
func (f *finding) isOver() bool {
	switch f.Kind {
	case factpb.Finding_alarm, factpb.Finding_missed, factpb.Finding_suspicion, factpb.Finding_unfollowed:
		return f.answers.hasOutcome
	}
	return false
}
