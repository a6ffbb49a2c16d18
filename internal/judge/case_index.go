package judge

import (
	"slices"
	"time"

	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	// maxCases is how many cases are kept in memory with their claims.
	maxCases = 1024
	// crowdedAt is how many of them may be open before others wait with their agents, if they can.
	crowdedAt          = maxCases / 2
	maxOpenedSteps     = 1 << 15
	maxSpoiledAttempts = 1 << 16
	// maxBudget is how many cases are recorded with their claims while no new chip is named. It keeps one
	// chip that errs at every step from filling the ledger.
	maxBudget = 256
)

// caseIndex is the in-memory index of the cases in the ledger. It keeps the claims of the newest. Of the others it
// keeps only how they stand, since to forget that would pass an alarm, or leave a late one open for good.
type caseIndex struct {
	// byWork has the cases that are kept with their claims, and order lists them oldest first. A Case is
	// replaced and never modified, so views can share it.
	byWork map[workKey]*pb.Case
	order  []workKey
	// finished has the cases that accept no further case file. The value is the fingerprint that training
	// used if the case was harmless, and otherwise "".
	finished map[workKey]string
	// spoiled has each attempt's first step that is convicted, unresolved, or reported as tainted.
	spoiled *boundedMap[uint32, uint32]
	alarms
	// opened has when each step's first case was recorded.
	opened *boundedMap[point, time.Time]
	memo   *memo[point] // of the first spoiled step
	// justSpoiled has the steps that the entry being applied has spoiled.
	justSpoiled []point
	// forgottenAttempt is the newest attempt that was evicted from spoiled.
	forgottenAttempt uint32
	// budget is how many more cases may be recorded with their claims, up to budgetLimit. Further cases go
	// into summaries. Certificates and verdicts add to it.
	budget, budgetLimit int
	// unresolved counts the cases that have ever been left so, and open those in byWork that are.
	unresolved, open int
	// floodedAttempt is the newest attempt that had a case while the budget was used up.
	floodedAttempt uint32
	// stops has the sorts of the unresolved cases that were recorded in full. To forget one only records another.
	stops *boundedMap[stopKey, struct{}]
}

// stopKey tells unresolved cases apart, as far as an operator must. A job stops at an attempt's first of some kind
// of work, or at none. A damaged message may cost an attempt in every step, so those differ only by their links.
type stopKey struct {
	attempt          uint32
	kind             pb.Work_Kind
	sender, receiver chipKey
}

func keyOfStop(c *pb.Case) stopKey {
	if len(c.Links) > 0 {
		return stopKey{sender: keyOfChip(c.Links[0].Sender), receiver: keyOfChip(c.Links[0].Receiver)}
	}
	return stopKey{attempt: c.Work.Attempt, kind: c.Work.Kind}
}

// isNewStop reports whether a decided case may have stopped its job, and none like it was recorded in full.
func (ix *caseIndex) isNewStop(c *pb.Case) bool {
	_, known := ix.stops.get(keyOfStop(c))
	return c.Outcome == pb.Case_unresolved && !known
}

func newCaseIndex() caseIndex {
	return caseIndex{
		byWork:   map[workKey]*pb.Case{},
		alarms:   newAlarms(),
		finished: map[workKey]string{},
		spoiled:  newBoundedMap[uint32, uint32](maxSpoiledAttempts),
		opened:   newBoundedMap[point, time.Time](maxOpenedSteps),
		stops:    newBoundedMap[stopKey, struct{}](maxCases),
		budget:   maxBudget, budgetLimit: maxBudget,
	}
}

func (ix *caseIndex) addBudget(budget int) { ix.budget = min(ix.budget+budget, ix.budgetLimit) }

// record applies a Case entry. If the index is then too large, it evicts a case, and parks that if it is open.
func (ix *caseIndex) record(e *pb.Entry) {
	update, at, opened := e.GetCase(), e.Time, e.Time.AsTime()
	if e.AfterRepair != nil {
		opened = e.AfterRepair.AsTime().Add(time.Nanosecond)
	}
	key := keyOfWork(update.Work)
	old, known := ix.byWork[key]
	c := merge(old, update)
	c.Outcome, c.Agreed, c.Reason, c.Time = update.Outcome, update.Agreed, update.Reason, at
	ix.byWork[key] = c
	ix.count(old, c)
	ix.open += countOpen(c) - countOpen(old)
	if _, ok := ix.opened.get(key.point); !ok {
		ix.opened.put(key.point, opened)
	}
	if inTraining(key.kind) && (update.Contested || slices.ContainsFunc(update.Unheard, isAlarm)) {
		ix.raise(key)
	}
	if c.Outcome == pb.Case_unresolved {
		ix.stops.put(keyOfStop(c), struct{}{})
	}
	if !known {
		ix.budget = max(ix.budget-1, 0)
	}
	if ix.conclude(c); known {
		return
	}
	ix.order = append(ix.order, key)
	if len(ix.order) > maxCases {
		i := ix.leastNeeded()
		oldest := ix.byWork[ix.order[i]]
		delete(ix.byWork, ix.order[i])
		ix.open -= countOpen(oldest)
		if ix.conclude(oldest); oldest.Outcome == pb.Case_open && inTraining(oldest.Work.Kind) {
			ix.park(ix.order[i], oldest.Unheard)
		}
		ix.order = slices.Delete(ix.order, i, i+1)
	}
}

// leastNeeded returns the place in order of an old case that was resolved, or else of the oldest decided one.
func (ix *caseIndex) leastNeeded() int {
	isDecided := func(k workKey) bool { return ix.byWork[k].Outcome != pb.Case_open }
	isResolved := func(k workKey) bool { return isDecided(k) && ix.byWork[k].Outcome != pb.Case_unresolved }
	if i := slices.IndexFunc(ix.order[:maxCases/2], isResolved); i >= 0 {
		return i
	}
	return max(0, slices.IndexFunc(ix.order, isDecided))
}

func countOpen(c *pb.Case) int {
	if c != nil && c.Outcome == pb.Case_open {
		return 1
	}
	return 0
}

// count takes in a case's new outcome. old may be nil.
func (ix *caseIndex) count(old, c *pb.Case) {
	if c.Outcome == pb.Case_unresolved && old.GetOutcome() != pb.Case_unresolved {
		ix.unresolved++
	}
}

// conclude records a case's outcome in finished and spoiled.
func (ix *caseIndex) conclude(c *pb.Case) {
	key := keyOfWork(c.Work)
	if ix.budget == 0 {
		ix.floodedAttempt = max(ix.floodedAttempt, key.attempt)
	}
	// An unresolved case may be replayed again and then name a chip, provided that its claims were kept.
	mayBeReplayedAgain := c.Outcome == pb.Case_unresolved && ix.byWork[key] != nil
	if ix.isFinished(key) || len(c.ClosedBy) > 0 && !mayBeReplayedAgain {
		ix.finished[key] = c.Agreed
	}
	contradicted := c.Outcome != pb.Case_open && !ix.end(key, c.Agreed)
	if inTraining(key.kind) && (contradicted || c.Outcome == pb.Case_convicted || c.Outcome == pb.Case_unresolved) {
		ix.spoil(key.point)
	}
}

func (ix *caseIndex) isFinished(key workKey) bool {
	_, finished := ix.finished[key]
	return finished
}

// spoil records that training got wrong numbers at p, or may have.
func (ix *caseIndex) spoil(p point) {
	if first, ok := ix.spoiled.get(p.attempt); ok && first <= p.step {
		return
	}
	ix.justSpoiled = append(ix.justSpoiled, p)
	ix.memo.forgetFrom(p.attempt)
	if attempt, full := ix.spoiled.put(p.attempt, p.step); full {
		ix.memo.forgetFrom(attempt)
		ix.forgottenAttempt = max(ix.forgottenAttempt, attempt)
	}
}

// spoiledBy returns a convicted or unresolved step of p's attempt that is no later than p.
func (ix *caseIndex) spoiledBy(p point) (point, bool) {
	first, ok := ix.spoiled.get(p.attempt)
	return point{p.attempt, first}, ok && first <= p.step
}

// skippable reports whether a new case can go unrecorded unless it names a chip: its attempt has had a flood
// of cases, and everything that descends from its step is tainted already.
//
// This stays true when the budget grows again. Otherwise one copy of a case file might be deleted as
// skippable, and the second copy would wait for it forever.
func (ix *caseIndex) skippable(key workKey) bool {
	return ix.floodedAndSpoiled(key.point) && ix.byWork[key] == nil
}

// floodedAndSpoiled reports whether p is at or after a spoiled step, in an attempt that used up the budget.
func (ix *caseIndex) floodedAndSpoiled(p point) bool {
	_, spoiled := ix.spoiledBy(p)
	return p.attempt <= ix.floodedAttempt && spoiled
}

// merge returns a new case with the claims of both, and the outcome of old, which may be nil.
func merge(old, update *pb.Case) *pb.Case {
	c := &pb.Case{
		Work: update.Work, Outcome: old.GetOutcome(), Reason: old.GetReason(),
		ClosedBy: old.GetClosedBy(), Suspects: old.GetSuspects(), Links: old.GetLinks(), BlamesScript: old.GetBlamesScript(),
		NotDeterministic: old.GetNotDeterministic() || update.NotDeterministic,
	}
	if len(update.ClosedBy) > 0 {
		c.ClosedBy, c.Suspects, c.BlamesScript = update.ClosedBy, update.Suspects, update.BlamesScript
	}
	if len(update.Links) > 0 {
		c.Links = update.Links
	}
	seen := map[claimKey]bool{}
	repeated := func(claim *pb.Claim) bool {
		key := keyOfClaim(claim)
		was := seen[key]
		seen[key] = true
		return was
	}
	c.Heard = slices.DeleteFunc(slices.Concat(old.GetHeard(), update.Heard), repeated)
	c.Unheard = slices.DeleteFunc(slices.Concat(old.GetUnheard(), update.Unheard), repeated)
	return c
}
