package judge

import (
	"fmt"
	"maps"
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// maxPackedAttempts bounds a Distrust's History. It has the newest, to which any taint has been passed on.
const maxPackedAttempts = 1 << 14

// Distrust is what a run's ledger holds against its states whatever their grade, in a form that needs no ledger. A
// run's own service keeps it in the run's folder, as JSON, for the services of the runs that begin from this one.
type Distrust struct {
	// Spoiled has each attempt's first step that was convicted, left unresolved or tainted, or has an open alarm.
	Spoiled map[uint32]uint32 `json:"spoiled,omitempty"`
	// Disputed are the checkpoints that are disputed for their own sake, as for a damaged file.
	Disputed []string   `json:"disputed,omitempty"`
	Halt     *haltDoubt `json:"halt,omitempty"`
	// History is the tree of attempts, if there are more than a lineage lists.
	History [][]uint32 `json:"history,omitempty"`
	// DatedFrom is as in history.
	DatedFrom uint32 `json:"dated_from,omitempty"`
}

func nameOfState(at point, state string) string { return fmt.Sprintf("%s: %s", at, state) }

// Distrust shares nothing with the judge. It is nil if there is none.
func (j *Judge) Distrust() *Distrust {
	d := &Distrust{Spoiled: map[uint32]uint32{}, Halt: j.halts.doubt.clone(), DatedFrom: j.history.datedFrom}
	maps.Copy(d.Spoiled, j.cases.spoiled.values)
	for attempt, step := range j.cases.openAlarms {
		if _, spoiled := j.cases.spoiledBy(point{attempt, step}); !spoiled {
			d.Spoiled[attempt] = step
		}
	}
	d.Disputed = slices.Sorted(maps.Keys(j.checkpoints.condemned))
	for _, c := range j.checkpoints.all {
		if _, spoiled := j.cases.spoiledBy(pointOf(c)); c.Dispute != "" && !spoiled {
			d.Disputed = append(d.Disputed, nameOfState(pointOf(c), c.State))
		}
	}
	if len(j.history.order) > maxPackedAttempts { // No alarm is passed on, and no taint across a gap.
		spoiled := j.history.firstInGaps(maps.Clone(d.Spoiled))
		for _, c := range j.checkpoints.all {
			if bad, _ := spoiled.unlisted(c.Certificate); bad != (point{}) {
				d.Spoiled[c.Attempt] = 0
			}
		}
	}
	if d.Size() == 0 {
		return nil
	}
	if len(j.history.order) > maxAncestors {
		d.History = j.history.pack()
	}
	return d
}

// Size counts its facts.
func (d *Distrust) Size() int {
	size := len(d.Spoiled) + len(d.Disputed) + len(d.History)
	if d.Halt != nil {
		size += 1 + len(d.Halt.Trusted)
	}
	return size
}

// MarkOn returns what it holds against a state.
func (d *Distrust) MarkOn(l *pb.Lineage) Mark {
	past := &history{}
	if isCutShort(l) {
		past = unpackHistory(d.History)
		past.datedFrom = d.DatedFrom
	}
	switch {
	case past.firstInGaps(d.Spoiled).of(l) != point{} || slices.Contains(d.Disputed, nameOfState(pointOf(l), l.State)):
		return Mark{Disputed: true}
	case d.Halt.reach(past)(l) || d.Halt.hasUnreportedSteps(l):
		return haltedMark
	}
	return Mark{}
}
