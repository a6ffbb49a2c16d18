package judge

import (
	"sync"
	"sync/atomic"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// When the checkpoints' Doubt is worked out. Whatever changes one says from which point on, and every reader of a
// Doubt calls refreshDoubts first.

// evictionSlack is how many checkpoints a judge with lazy doubts lets gather before it evicts, since that needs their doubts.
const evictionSlack = maxCheckpoints / 4

// mostCheckpoints bounds memory if Evict is not called in time. A run that saves each minute has so many after 90 days.
const mostCheckpoints = 32 * maxCheckpoints

type refresh struct {
	// mu is for the judge's readers, of which the first does the work.
	mu sync.Mutex
	// outdatedFrom is the point from which the checkpoints' Doubt is yet to be worked out, or nil.
	outdatedFrom *point
	// steps are those that the Doubts were worked out from. It is nil if none were.
	steps *inDoubt
	// sum is what Doubtful gives without notes, or nil after any change to the ledger or to what other runs say.
	sum                          atomic.Pointer[Doubtful]
	batching, lazy, evictsOnCall bool
}

// WorkOutDoubtsLazily leaves that work until a Doubt is asked for, so that a node which nobody asks does none. The
// functions given to Heed and its like are then called by readers too.
func (j *Judge) WorkOutDoubtsLazily() { j.refresh.lazy = true }

// Batch lets the checkpoints' Doubt be worked out once for many entries. One host can send any number that touch
// every checkpoint, and a node that had to make a pass for each would never catch up. The result is the same.
// Until end is called, call nothing but Apply and Verdicts.
func (j *Judge) Batch() (end func()) {
	j.refresh.batching = true
	return func() {
		j.refresh.batching = false
		j.catchUpOnDoubts()
	}
}

// updateDoubts takes note that the Doubt of any checkpoint at or after a point may have changed.
func (j *Judge) updateDoubts(from point) {
	j.refresh.sum.Store(nil)
	if r := &j.refresh; r.outdatedFrom == nil || from.compare(*r.outdatedFrom) < 0 {
		r.outdatedFrom = &from
	}
	if !j.refresh.batching || len(j.checkpoints.all) > 2*maxCheckpoints {
		j.catchUpOnDoubts()
	}
}

func (j *Judge) catchUpOnDoubts() {
	if !j.refresh.lazy || j.IsCrowded() && !j.refresh.evictsOnCall || len(j.checkpoints.all) > mostCheckpoints {
		j.Evict()
	}
}

// EvictOnlyOnCall keeps old checkpoints until Evict is called. Which are spared depends on what other runs say, and a
// node that catches up reads the runs in any order.
func (j *Judge) EvictOnlyOnCall() { j.refresh.evictsOnCall = true }

// IsCrowded reports whether it is time to call Evict.
func (j *Judge) IsCrowded() bool { return len(j.checkpoints.all) > maxCheckpoints+evictionSlack }

// Evict forgets the oldest checkpoints, but not those that a job in doubt would go back to.
func (j *Judge) Evict() {
	j.refreshDoubts()
	j.forgetOldCheckpoints()
	j.refresh.sum.Store(nil)
}

// refreshDoubts brings every checkpoint's Doubt up to date. It returns the steps in doubt, or nil if it needed none.
func (j *Judge) refreshDoubts() *inDoubt {
	r, ds, ix := &j.refresh, &j.doubts, &j.checkpoints
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.outdatedFrom == nil {
		return r.steps
	}
	from := *r.outdatedFrom
	r.outdatedFrom, r.steps = nil, nil
	j.memos.doubts.forgetFrom(j.launches.firstOfLaunchWith(from.attempt)) // A certificate accounts for all its launch's attempts.
	if ix.ofGrade[pb.Grade_sampled]+ix.ofGrade[pb.Grade_screened] == 0 ||
		len(j.verdicts)+len(ds.missed)+len(ds.open)+len(ds.dissents)+len(ds.knowingly)+len(ds.suspected)+len(ds.lookBacks.byChip) == 0 && !j.launches.everInDoubt && !ds.unheardStarts.mayDoubt() {
		return nil
	}
	r.steps = new(j.stepsInDoubt())
	doubtOf := j.doubtsGiven(*r.steps, &j.memos.doubts)
	for _, c := range ix.from(from) {
		if c.Grade == pb.Grade_sampled || c.Grade == pb.Grade_screened {
			c.Doubt = doubtOf(c)
		}
	}
	return r.steps
}
