package judge

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/pb"
)

const maxLiftedHaltsListed = 100

// halts is what the ledger says about errors that the exact self-check missed. Such an error puts every grade
// in doubt, so the run gets no certificates until an operator lifts the halt.
type halts struct {
	// standing is the halt in force, or nil.
	standing *pb.Halt
	lifted   []*pb.HaltLifted
	// answeredUpTo has, for each chip, the last step that a lifted halt covers. It keeps old evidence, which
	// agents may send again, from undoing the operator's decision.
	answeredUpTo map[chipKey]point
	all          []*halt
}

// halt puts in doubt all steps up to the end of an attempt, but for those that led to the checkpoint that an operator
// trusts. What the job goes on from is no sign of that, since a job also restarts by itself.
type halt struct {
	id          string
	lastAttempt uint32
	lifts       []*pb.HaltLifted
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

// lift applies a HaltLifted entry. Appends are fenced, so the entry must be about the newest halt.
func (h *halts) lift(entry *pb.HaltLifted, at *timestamppb.Timestamp) {
	if len(h.all) == 0 {
		return
	}
	if h.answeredUpTo == nil {
		h.answeredUpTo = map[chipKey]point{}
	}
	if h.standing != nil {
		h.answeredUpTo[keyOfChip(h.standing.Claims[0].Chip)] = pointOf(entry.After)
	}
	entry = proto.CloneOf(entry)
	entry.Time = at
	h.standing, h.lifted = nil, append(h.lifted, entry)
	newest := h.all[len(h.all)-1]
	newest.lifts = append(newest.lifts, entry)
}

// note applies a Halt entry, given the newest attempt in the ledger.
func (h *halts) note(e *pb.Entry, run string, attempt uint32) {
	h.standing = proto.CloneOf(e.GetHalt())
	h.standing.Time = e.Time
	for _, c := range h.standing.Claims {
		attempt = max(attempt, c.Work.GetAttempt())
	}
	missed := h.standing.Claims[0]
	name := id(run, "halt", missed.Chip.Host, missed.Chip.Name, missed.Work.Attempt, missed.Work.Step)
	h.all = append(h.all, &halt{id: name, lastAttempt: attempt})
}

// Halt returns the halt that stops the run's certification, or nil if there is none.
func (j *Judge) Halt() *pb.Halt { return j.halts.standing }

// HaltID returns an id for the standing halt that differs from those of the run's other halts, or "" if there
// is none.
func (j *Judge) HaltID() string {
	if j.halts.standing == nil {
		return ""
	}
	return j.halts.all[len(j.halts.all)-1].id
}

// LiftedHalts lists the newest halts that operators have lifted, oldest first.
func (j *Judge) LiftedHalts() []*pb.HaltLifted {
	return slices.Clone(j.halts.lifted[max(0, len(j.halts.lifted)-maxLiftedHaltsListed):])
}

// LiftHalt returns the entry that lifts a halt, with the operator's name and note, and the path of the checkpoint that
// they trust, if any. With such a path the halt may have been lifted already, if it is the newest. It changes no
// state: the caller appends the entry, fenced on the stream's head, and Applies it.
func (j *Judge) LiftHalt(halt, note, operator, trusted string) (*pb.Entry, error) {
	h, after, lifted := &j.halts, j.recordedUpTo, &pb.HaltLifted{Halt: halt, Note: note, Operator: operator, Trusted: trusted}
	switch last := len(h.lifted) - 1; {
	case h.standing != nil && halt == j.HaltID():
		lifted.Reason, after = h.standing.Reason, later(after, pointOf(h.standing.Claims[0].Work))
	case h.standing == nil && last >= 0 && halt == h.lifted[last].Halt && trusted != "":
		lifted.Reason, after = h.lifted[last].Reason, later(after, pointOf(h.lifted[last].After))
	default:
		return nil, fmt.Errorf("%.140q is not the halt of run %q", halt, j.run)
	}
	lifted.After = &pb.Point{Attempt: after.attempt, Step: after.step}
	var err error
	if trusted != "" {
		lifted.TrustedSteps, err = j.stepsToTrust(trusted)
	}
	return &pb.Entry{Body: &pb.Entry_HaltLifted{HaltLifted: lifted}}, err
}

// stepsToTrust returns the ancestry of the newest checkpoint at a path. The halt itself may have tainted that.
func (j *Judge) stepsToTrust(path string) ([]*pb.Point, error) {
	for _, c := range slices.Backward(j.checkpoints.all) {
		if c.Path != path {
			continue
		}
		if bad, spoiled := j.spoiledAncestor(c); spoiled {
			return nil, fmt.Errorf("%s cannot be trusted: it descends from %s, which was convicted or unresolved", path, bad)
		}
		return append(slices.Clone(c.Ancestors), &pb.Point{Attempt: c.Attempt, Step: c.Step}), nil
	}
	return nil, errors.New("the run has no checkpoint at that path; 'replayaudit checkpoints' lists them")
}
