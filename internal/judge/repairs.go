package judge

import (
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// naming is the newest verdict against a chip. Only a repair lets the chip be named again, so one
// that is left in the job costs the ledger one verdict, however often it errs.
type naming struct {
	verdict string
	// Once it is repaired, work later than after counts against the chip. Until that is recorded,
	// only this judge knows.
	repaired, recorded bool
	after              point
}

// Repair takes note that an operator has answered a verdict. Evidence has no clock, so all steps
// that the judge has heard of by now count as before the repair: call it before any later Submit.
// To say it again, or of a verdict that is not this run's, changes nothing.
func (j *Judge) Repair(verdict string) {
	if n := j.standing[verdict]; n != nil && !n.repaired {
		n.repaired, n.after = true, j.heardUpTo
		j.repairs = append(j.repairs, n)
	}
}

// mayName reports whether a convicted claim calls for a verdict, and which one that would follow.
func (j *Judge) mayName(c *pb.Claim) (follows string, ok bool) {
	n := j.named[keyOfChip(c.Chip)]
	if n == nil {
		return "", true
	}
	return n.verdict, n.repaired && pointOf(c.Work).compare(j.lastBeforeRepair(n)) > 0
}

func (j *Judge) lastBeforeRepair(n *naming) point {
	if n.recorded {
		return n.after
	}
	// Whoever wrote the entries so far had not heard of the repair.
	return later(n.after, j.recordedUpTo)
}

func (j *Judge) proposeRepairs(p *proposal) {
	j.repairs = slices.DeleteFunc(j.repairs, func(n *naming) bool { return n.recorded })
	for _, n := range j.repairs[:min(len(j.repairs), maxProposalEntries)] {
		after := j.lastBeforeRepair(n)
		repaired := &pb.Repaired{Verdict: n.verdict, After: &pb.Point{Attempt: after.attempt, Step: after.step}}
		p.add(&pb.Entry{Body: &pb.Entry_Repaired{Repaired: repaired}})
	}
}

func (j *Judge) applyRepair(r *pb.Repaired) {
	if n := j.standing[r.Verdict]; n != nil {
		n.repaired, n.recorded, n.after = true, true, pointOf(r.After)
		delete(j.standing, r.Verdict)
	}
}
