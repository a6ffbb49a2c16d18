package standing

import (
	"github.com/replayaudit/replayaudit/internal/fact"
)

// Facts is all that is known about one run. The order of each list does not matter, and nor do repeats.
type Facts struct {
	Checkpoints []*Checkpoint
	// Findings are about periods. Those about one save are in its Checkpoint.
	Findings []*Finding
	// Cleared has the steps in which a chip's gradients were replayed elsewhere and matched, or are excused by later
	// ones that did. That ends doubts about this chip, and makes nothing clean.
	Cleared map[fact.Chip][]Period
	Halts   []Halt
}

// Segment is one attempt of a job: steps that follow each other on the same chips.
type Segment struct {
	Attempt uint32
	// It went on from the state of From after StartStep, and its own steps are those that follow. From is nil if it
	// began from scratch.
	From      *Segment
	StartStep uint32
	// UnlistedFrom is set if the record does not list the attempts that led to it. Any step from this one on may have,
	// so a doubt about one of those is a doubt about all of its own. From is then the newest that it may descend from.
	UnlistedFrom *Point
}

// State is what a job held after a step.
type State struct {
	*Segment
	Step uint32
}

// Checkpoint is one save of a state. A verifier's clean copy is another.
type Checkpoint struct {
	State
	// Proved says that it is clean, or that all ranks' work that led to it was run again and gave what it holds.
	Proved bool
	// ComparedPassed says that this proof also compared the whole state on the way, so that it speaks for the
	// checkpoints that it passed. A framework's does not.
	ComparedPassed bool
	Findings       []*Finding
}

// Finding speaks against some steps, and so against all that they led to, or else against one checkpoint.
type Finding struct {
	Kind   Kind
	During Period
	// If it has Accused, clearing each of them in a step answers it for that step.
	Accused []Chip
	// Detail, if any, is the reason to give.
	Detail string
}

// Chip is an accused chip. Name is empty if it is not known.
type Chip struct {
	ID   fact.Chip
	Name string
}

// Kind says what was found.
type Kind uint8

// The kinds up to Unrostered hold until a proof. The others reach clean checkpoints too.
const (
	// Doubted is on the word of the job, or of the run that the steps came from.
	Doubted Kind = iota + 1
	// Suspicion says that the accused are the lone suspects of an error.
	Suspicion
	// SuspectsHost says that they are on the host of such suspects.
	SuspectsHost
	// Verdict says that the accused are named.
	Verdict
	// Refuted says that a verifier differs from what a checkpoint holds. Only a proof of that very one answers it.
	Refuted
	// Dissent says that a verifier got another result. No clearance answers it.
	Dissent
	// Missed says that a sample or a replay found what the checks missed, so these steps may hold more.
	Missed
	// Unrostered says that the chips which did the steps are not all known.
	Unrostered
	// Halted is what a Halt counts as.
	Halted
	// Unfollowed says that some of the history is in a record that cannot be read here.
	Unfollowed
	// Alarm says that a case is open.
	Alarm
	// Spoiled says that training got wrong numbers, or may have.
	Spoiled
	// Rejected says that a checkpoint cannot be certified, or that its files do not hold the state.
	Rejected
)

func (k Kind) isProvable() bool { return k <= Unrostered }

func (k Kind) level() Level {
	return [...]Level{
		Doubted: Doubtful, Suspicion: Doubtful, SuspectsHost: Doubtful, Verdict: Doubtful, Halted: Doubtful,
		Unrostered: Unknown, Unfollowed: Unknown,
		Refuted: Withdrawn, Dissent: Withdrawn, Missed: Withdrawn, Alarm: Suspended, Spoiled: Tainted, Rejected: Tainted,
	}[k]
}

// Halt says that the exact checks passed a wrong result. All steps up to the end of LastAttempt are in doubt, even
// clean ones, unless they led to the checkpoint that an operator trusts.
type Halt struct {
	LastAttempt uint32
	// Lift is the newest one that answers it, if any.
	Lift *Lift
}

// Lift is an operator's answer to a halt.
type Lift struct {
	// Trusted is the chosen checkpoint's state. It is zero if the operator has not chosen yet.
	Trusted State
	// At is the run's newest state when the halt was lifted. Later steps of that segment are not from before the halt.
	At State
	// ChosenAfter is the run's newest step at the choice. Attempts that the job began by itself until then are given up too.
	ChosenAfter Point
}
