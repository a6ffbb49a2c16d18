package judge

import (
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	maxCases           = 1024
	maxCasesOver       = 1 << 15
	maxSpoiledAttempts = 1 << 16
	// maxCredit is how many cases are recorded with their claims while nobody new is named.
	maxCredit = 256
)

// docket is what the ledger says about cases. Whatever it forgets errs towards `tainted`.
type docket struct {
	// cases are those with their claims. A Case is replaced, never changed, so views can share it.
	cases map[workKey]*pb.Case
	order []workKey
	// over has the cases on which no case file is taken any more, each with the fingerprint that was
	// claimed for training if it was harmless, or else "".
	over *recent[workKey, string]
	// spoiled has each attempt's first step that is convicted, unresolved, or reported as tainted.
	spoiled *recent[uint32, uint32]
	// alarmed are the open cases that hold an alarm or are contested, and openAlarms has each attempt's first such step.
	alarmed    map[workKey]bool
	openAlarms map[uint32]uint32
	// justSpoiled has the steps that the entry being applied has spoiled.
	justSpoiled []point
	// forgottenAttempt is the newest attempt that fell out of spoiled.
	forgottenAttempt uint32
	// credit is how many more cases get recorded with their claims. The rest go into summaries.
	credit, creditLimit int
	// floodedAttempt is the newest attempt that had a case while there was no credit.
	floodedAttempt uint32
}

func newDocket() docket {
	return docket{
		cases:   map[workKey]*pb.Case{},
		alarmed: map[workKey]bool{}, openAlarms: map[uint32]uint32{},
		over:    newRecent[workKey, string](maxCasesOver),
		spoiled: newRecent[uint32, uint32](maxSpoiledAttempts),
		credit:  maxCredit, creditLimit: maxCredit,
	}
}

func (d *docket) earn(credit int) { d.credit = min(d.credit+credit, d.creditLimit) }

// record applies a Case entry.
func (d *docket) record(news *pb.Case, at *timestamppb.Timestamp) {
	key := keyOfWork(news.Work)
	old, known := d.cases[key]
	c := merge(old, news)
	c.Outcome, c.Agreed, c.Reason, c.Time = news.Outcome, news.Agreed, news.Reason, at
	d.cases[key] = c
	if news.Contested || slices.ContainsFunc(news.Unheard, isAlarm) {
		d.alarmed[key] = true
	}
	defer d.noteOpenAlarms()
	if !known {
		d.credit = max(d.credit-1, 0)
	}
	if d.conclude(c); known {
		return
	}
	d.order = append(d.order, key)
	if len(d.order) > maxCases {
		i := max(0, slices.IndexFunc(d.order, func(k workKey) bool { return d.cases[k].Outcome != pb.Case_open }))
		oldest := d.cases[d.order[i]]
		delete(d.cases, d.order[i])
		if d.conclude(oldest); oldest.Outcome == pb.Case_open {
			d.spoil(d.order[i].point)
		}
		d.order = slices.Delete(d.order, i, i+1)
	}
}

// conclude takes note of a case's outcome.
func (d *docket) conclude(c *pb.Case) {
	key := keyOfWork(c.Work)
	if d.credit == 0 {
		d.floodedAttempt = max(d.floodedAttempt, key.attempt)
	}
	// An unresolved case may be heard again, and end in a naming, if its claims were kept.
	mayBeReheard := c.Outcome == pb.Case_unresolved && d.cases[key] != nil
	if _, wasOver := d.over.get(key); wasOver || len(c.ClosedBy) > 0 && !mayBeReheard {
		d.over.put(key, c.Agreed)
	}
	if c.Outcome == pb.Case_convicted || c.Outcome == pb.Case_unresolved {
		d.spoil(key.point)
	}
}

func (d *docket) isOver(key workKey) bool {
	_, over := d.over.get(key)
	return over
}

func (d *docket) spoil(p point) {
	if first, ok := d.spoiled.get(p.attempt); ok && first <= p.step {
		return
	}
	d.justSpoiled = append(d.justSpoiled, p)
	if attempt, full := d.spoiled.put(p.attempt, p.step); full {
		d.forgottenAttempt = max(d.forgottenAttempt, attempt)
	}
}

// spoiledBy returns a convicted or unresolved step of p's attempt that is no later than p.
func (d *docket) spoiledBy(p point) (point, bool) {
	first, ok := d.spoiled.get(p.attempt)
	return point{p.attempt, first}, ok && first <= p.step
}

// needless reports whether a new case can go unrecorded unless it names someone: there have been
// many, and all that descends from this one is tainted already. New credit does not undo this,
// or one copy of a case file might be let go and the other wait for it for ever.
func (d *docket) needless(key workKey) bool { return d.swamped(key.point) && d.cases[key] == nil }

func (d *docket) swamped(p point) bool {
	_, spoiled := d.spoiledBy(p)
	return p.attempt <= d.floodedAttempt && spoiled
}

// merge returns a new case with the claims of both, and the outcome of old, which may be nil.
func merge(old, news *pb.Case) *pb.Case {
	c := &pb.Case{
		Work: news.Work, Outcome: old.GetOutcome(), Reason: old.GetReason(),
		ClosedBy: old.GetClosedBy(), Suspects: old.GetSuspects(), Links: old.GetLinks(),
	}
	if len(news.ClosedBy) > 0 {
		c.ClosedBy, c.Suspects = news.ClosedBy, news.Suspects
	}
	if len(news.Links) > 0 {
		c.Links = news.Links
	}
	seen := map[claimKey]bool{}
	repeated := func(claim *pb.Claim) bool {
		key := keyOfClaim(claim)
		was := seen[key]
		seen[key] = true
		return was
	}
	c.Heard = slices.DeleteFunc(slices.Concat(old.GetHeard(), news.Heard), repeated)
	c.Unheard = slices.DeleteFunc(slices.Concat(old.GetUnheard(), news.Unheard), repeated)
	return c
}
