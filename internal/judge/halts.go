package judge

import (
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/pb"
)

const maxLiftedHaltsListed = 100

// halts is what the ledger says about errors that the exact self-check missed. Such an error puts
// every grade in doubt, so the run is not certified until an operator has answered it.
type halts struct {
	standing *pb.Halt
	lifted   []*pb.HaltLifted
	// answeredUpTo keeps old evidence, which agents may send again, from undoing an operator's decision.
	answeredUpTo map[chipKey]point
}

// checksMissed reports whether a convicted claim shows an error that the exact self-check passed.
// The accused computed its result with keys in its own memory, so a result that other hosts did not
// confirm shows only that the chip is faulty.
func checksMissed(c *pb.Claim, witnesses []*pb.Claim) bool {
	return exactlyChecked(c) && !c.ResultUnconfirmed && !sameResult(c, witnesses)
}

func (h *halts) answered(c *pb.Claim) bool {
	upTo, ok := h.answeredUpTo[keyOfChip(c.Chip)]
	return ok && pointOf(c.Work).compare(upTo) <= 0
}

// lift relies on the fenced append: the entry was made for the halt that stands.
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

// Halt says why the run is certified no more, or is nil.
func (j *Judge) Halt() *pb.Halt { return j.halts.standing }

// HaltID tells the standing halt from the run's others. It is empty if none stands.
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

// LiftHalt returns the entry that lifts the standing halt. It changes nothing: append the entry,
// fenced on the stream's head, and Apply it.
func (j *Judge) LiftHalt(note, operator string) *pb.Entry {
	halt := j.halts.standing
	after := later(j.recordedUpTo, pointOf(halt.Claims[0].Work))
	return &pb.Entry{Body: &pb.Entry_HaltLifted{HaltLifted: &pb.HaltLifted{
		Halt: j.HaltID(), Reason: halt.Reason, Note: note, Operator: operator,
		After: &pb.Point{Attempt: after.attempt, Step: after.step},
	}}}
}
