package judge

import (
	"fmt"
	"maps"
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// Distrust is what a run's ledger holds against its states whatever their grade, in a form that needs no ledger. A
// run's own service keeps it in the run's folder, as JSON, for the services of the runs that begin from this one.
type Distrust struct {
	// Spoiled has each attempt's first step that was convicted, left unresolved or tainted, or has an open alarm.
	Spoiled map[uint32]uint32 `json:"spoiled,omitempty"`
	// Disputed are the checkpoints that are disputed for their own sake, as for a damaged file.
	Disputed []string   `json:"disputed,omitempty"`
	Halt     *haltDoubt `json:"halt,omitempty"`
}

func nameOfState(at point, state string) string { return fmt.Sprintf("%s: %s", at, state) }

// Distrust shares nothing with the judge. It is nil if there is none.
func (j *Judge) Distrust() *Distrust {
	d := &Distrust{Spoiled: map[uint32]uint32{}, Halt: j.halts.doubt.clone()}
	maps.Copy(d.Spoiled, j.cases.spoiled.values)
	for attempt, step := range j.cases.openAlarms {
		if _, spoiled := j.cases.spoiledBy(point{attempt, step}); !spoiled {
			d.Spoiled[attempt] = step
		}
	}
	for _, c := range j.checkpoints.all {
		if _, spoiled := j.cases.spoiledBy(pointOf(c)); c.Dispute != "" && !spoiled {
			d.Disputed = append(d.Disputed, nameOfState(pointOf(c), c.State))
		}
	}
	if d.Size() == 0 {
		return nil
	}
	return d
}

// Size counts its facts.
func (d *Distrust) Size() int {
	size := len(d.Spoiled) + len(d.Disputed)
	if d.Halt != nil {
		size += 1 + len(d.Halt.Trusted) + len(d.Halt.Heirs)
	}
	return size
}

// MarkOn returns what it holds against a state.
func (d *Distrust) MarkOn(l *pb.Lineage) Mark {
	spoiled := func(last point) bool { first, ok := d.Spoiled[last.attempt]; return ok && first <= last.step }
	switch {
	case slices.ContainsFunc(ancestry(l), spoiled) || slices.Contains(d.Disputed, nameOfState(pointOf(l), l.State)):
		return Mark{Disputed: true}
	case d.Halt.reaches(l):
		return haltedMark
	}
	return Mark{}
}
