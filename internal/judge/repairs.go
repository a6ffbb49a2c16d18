package judge

import (
	"slices"
	"time"

	"github.com/replayaudit/replayaudit/internal/pb"
)

var endOfTime = time.Unix(1<<40, 0)

// namedChip is the newest verdict against a chip. The chip can be named again only after a repair, so a
// faulty chip that stays in the job adds one verdict to the ledger, however often it errs.
type namedChip struct {
	verdict string
	at      point // the step that it is for
	// repaired says that an operator has reported a repair, and recorded that the run's stream has the
	// Repaired entry. Only work later than after can name the chip again.
	repaired, recorded bool
	after              point
}

// Repair notes that an operator has repaired the chip of the verdict with the given id. Repeating the call,
// or passing another run's verdict, changes nothing.
//
// Evidence carries no time, so every step that the judge has seen so far counts as before the repair. Call
// Repair before submitting any later record.
func (j *Judge) Repair(verdict string) {
	if n := j.standing[verdict]; n != nil && !n.repaired {
		n.repaired, n.after = true, j.heardUpTo
		j.repairs = append(j.repairs, n)
	}
}

// mayName reports whether a convicted claim calls for a new verdict. If the chip has been named before,
// follows is the id of that verdict.
func (j *Judge) mayName(c *pb.Claim) (follows string, ok bool) {
	ok = !j.repairedSince(c)
	if n := j.named[keyOfChip(c.Chip)]; n != nil {
		return n.verdict, ok && n.repaired && pointOf(c.Work).compare(j.lastBeforeRepair(n)) > 0
	}
	return "", ok
}

// repairedSince reports whether a claim's step had a case before its chip was repaired, whichever run had named
// it. A replay may be much later than its step.
func (j *Judge) repairedSince(c *pb.Claim) bool {
	opened, ok := j.cases.opened.get(pointOf(c.Work))
	faultyAt := j.launches.faultyAt
	if !ok || c.Replay {
		return false
	}
	id := IDOf(c.Chip.Host, c.Chip.Serial)
	return faultyAt(id, opened) != "" && faultyAt(id, endOfTime) == ""
}

// lastBeforeRepair returns the last step that counts as before a chip's repair.
func (j *Judge) lastBeforeRepair(n *namedChip) point {
	if n.recorded {
		return n.after
	}
	// The entries so far were written without knowledge of the repair, so their steps precede it too.
	return later(n.after, j.recordedUpTo)
}

func (j *Judge) proposeRepairs(p *proposal) {
	j.repairs = slices.DeleteFunc(j.repairs, func(n *namedChip) bool { return n.recorded })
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
