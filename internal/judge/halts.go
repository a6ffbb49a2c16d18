package judge

import (
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	maxLiftedHaltsListed = 100
	reasonHalted         = "it was certified before the run was halted, by checks that have since missed an error"
)

// halts is what the ledger says about errors that the exact self-check missed. Such an error puts every grade
// in doubt, so the run gets no certificates until an operator lifts the halt.
type halts struct {
	// standing is the halt in force, or nil.
	standing *pb.Halt
	lifted   []*pb.HaltLifted
	// answeredUpTo has, for each chip, the last step that a lifted halt covers. It keeps old evidence, which
	// agents may send again, from undoing the operator's decision.
	answeredUpTo map[chipKey]point
	// attempts has, for each halt, the newest attempt that the ledger then knew of. It never decreases.
	attempts []uint32
	// seq is the number of the last halt's entry, or 0.
	seq uint64
}

// checksMissed reports whether a convicted claim shows an error that the exact self-check passed.
//
// The accused chip computed its result with keys in its own memory. If other hosts did not confirm that
// result, it shows only that the chip is faulty, and not that the self-check is.
func checksMissed(c *pb.Claim, witnesses []*pb.Claim) bool {
	return exactlyChecked(c) && !c.ResultUnconfirmed && !sameResult(c, witnesses)
}

// answered reports whether an operator has already lifted a halt that covers this claim.
func (h *halts) answered(c *pb.Claim) bool {
	upTo, ok := h.answeredUpTo[keyOfChip(c.Chip)]
	return ok && pointOf(c.Work).compare(upTo) <= 0
}

// lift applies a HaltLifted entry. Appends are fenced, so the entry must be about the standing halt.
func (h *halts) lift(entry *pb.HaltLifted, at *timestamppb.Timestamp) {
	if h.standing == nil {
		return
	}
	if h.answeredUpTo == nil {
		h.answeredUpTo = map[chipKey]point{}
	}
	h.answeredUpTo[keyOfChip(h.standing.Claims[0].Chip)] = pointOf(entry.After)
	entry = proto.CloneOf(entry)
	entry.Time = at
	h.standing, h.lifted = nil, append(h.lifted, entry)
}

// note applies a Halt entry, given the newest attempt in the ledger.
func (h *halts) note(e *pb.Entry, seq uint64, attempt uint32) {
	h.standing, h.seq = proto.CloneOf(e.GetHalt()), seq
	h.standing.Time = e.Time
	for _, c := range h.standing.Claims {
		attempt = max(attempt, c.Work.GetAttempt())
	}
	if n := len(h.attempts); n == 0 || h.attempts[n-1] < attempt {
		h.attempts = append(h.attempts, attempt)
	}
}

// afterHalt returns the newest checkpoint that has a grade, and the attempt of the last halt before its own attempt.
// It returns nil if there is no such halt.
func (j *Judge) afterHalt() (newest *Checkpoint, halted uint32) {
	for _, c := range slices.Backward(j.checkpoints.all) {
		before, _ := slices.BinarySearch(j.halts.attempts, c.Attempt)
		if before == 0 {
			break
		}
		if c.Grade != pb.Grade_pending {
			return c, j.halts.attempts[before-1]
		}
	}
	return nil, 0
}

// doubtedBefore returns the entry before which all certificates are in doubt, or 0. That is a halt's, until it is
// lifted and a later checkpoint shows what the operator has gone on from.
func (j *Judge) doubtedBefore() uint64 {
	if newest, halted := j.afterHalt(); newest != nil && j.halts.standing == nil && halted == j.halts.attempts[len(j.halts.attempts)-1] {
		return 0
	}
	return j.halts.seq
}

// leftAtHalt returns a test for the checkpoints from before a halt that the job has not gone on from. An operator
// went back past them since their checks may have missed an error, so they must not come back as the newest,
// unless the job has reached the same state again.
func (j *Judge) leftAtHalt() func(*Checkpoint) bool {
	newest, halted := j.afterHalt()
	if newest == nil {
		return func(*Checkpoint) bool { return false }
	}
	steps, reached := ancestry(newest), map[uint32]string{}
	ledOn := func(c *Checkpoint) bool { return mayDescend(steps, newest.GetFirstAttempt(), pointOf(c)) }
	for _, c := range j.checkpoints.all {
		if c.Attempt > halted && c.Grade != pb.Grade_pending && ledOn(c) {
			reached[c.Step] = c.State
		}
	}
	return func(c *Checkpoint) bool {
		state, isReached := reached[c.Step]
		return c.Attempt <= halted && !ledOn(c) && (!isReached || state != c.State)
	}
}

// Halt returns the halt that stops the run's certification, or nil if there is none.
func (j *Judge) Halt() *pb.Halt { return j.halts.standing }

// HaltID returns an id for the standing halt that differs from those of the run's other halts, or "" if there
// is none.
func (j *Judge) HaltID() string {
	if j.halts.standing == nil {
		return ""
	}
	missed := j.halts.standing.Claims[0]
	return id(j.run, "halt", missed.Chip.Host, missed.Chip.Name, missed.Work.Attempt, missed.Work.Step)
}

// LiftedHalts lists the newest halts that operators have lifted, oldest first.
func (j *Judge) LiftedHalts() []*pb.HaltLifted {
	return slices.Clone(j.halts.lifted[max(0, len(j.halts.lifted)-maxLiftedHaltsListed):])
}

// LiftHalt returns the entry that lifts the standing halt, with the operator's name and note. There must be
// one. It changes no state: the caller appends the entry, fenced on the stream's head, and Applies it.
func (j *Judge) LiftHalt(note, operator string) *pb.Entry {
	halt := j.halts.standing
	after := later(j.recordedUpTo, pointOf(halt.Claims[0].Work))
	return &pb.Entry{Body: &pb.Entry_HaltLifted{HaltLifted: &pb.HaltLifted{
		Halt: j.HaltID(), Reason: halt.Reason, Note: note, Operator: operator,
		After: &pb.Point{Attempt: after.attempt, Step: after.step},
	}}}
}
