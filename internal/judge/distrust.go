package judge

import (
	"cmp"
	"fmt"
	"maps"
	"math"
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

// haltDoubt is about the newest halt, which covers all earlier ones.
type haltDoubt struct {
	// UpTo is the last step from before it. While the halt stands, that is the end of an attempt.
	UpTo *pb.Point `json:"up_to"`
	// Trusted has the last step of each attempt that led to the operator's choice.
	Trusted map[uint32]uint32 `json:"trusted,omitempty"`
}

func (h *halts) doubt() *haltDoubt {
	if len(h.all) == 0 {
		return nil
	}
	newest := h.all[len(h.all)-1]
	d := &haltDoubt{UpTo: &pb.Point{Attempt: newest.lastAttempt, Step: math.MaxUint32}, Trusted: map[uint32]uint32{}}
	if lifts := newest.lifts; len(lifts) > 0 {
		if lifts[0].After.GetAttempt() == newest.lastAttempt {
			d.UpTo = lifts[0].After
		}
		for _, last := range lifts[len(lifts)-1].TrustedSteps {
			d.Trusted[last.Attempt] = last.Step
		}
	}
	return d
}

func nameOfState(at point, state string) string { return fmt.Sprintf("%s: %s", at, state) }

// Distrust shares nothing with the judge. It is nil if there is none.
func (j *Judge) Distrust() *Distrust {
	d := &Distrust{Spoiled: map[uint32]uint32{}, Halt: j.halts.doubt()}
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
		size += 1 + len(d.Halt.Trusted)
	}
	return size
}

// believe takes in what another service has written down.
func (j *Judge) believe(d Distrust) {
	for attempt, step := range d.Spoiled {
		j.cases.spoil(point{attempt, step})
	}
	j.noted.disputed = append(j.noted.disputed, d.Disputed...)
	if d.Halt != nil {
		lift := &pb.HaltLifted{After: cmp.Or(d.Halt.UpTo, &pb.Point{Attempt: math.MaxUint32})}
		for _, attempt := range slices.Sorted(maps.Keys(d.Halt.Trusted)) {
			lift.TrustedSteps = append(lift.TrustedSteps, &pb.Point{Attempt: attempt, Step: d.Halt.Trusted[attempt]})
		}
		j.halts.all = append(j.halts.all, &halt{id("halt", len(j.halts.all)), lift.After.Attempt, []*pb.HaltLifted{lift}})
	}
}
