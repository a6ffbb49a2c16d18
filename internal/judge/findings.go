package judge

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/standing"
)

// Reach says which of a launch's chips count as an accused one.
type Reach uint8

const (
	// ThatChip has the same host and serial.
	ThatChip Reach = iota
	// AnyHost follows the serial. It is only for a service that trusts its hosts to give their own serials.
	AnyHost
	// wholeHost is a suspicion's.
	wholeHost
)

// Accusation is a verdict of any run, or a suspicion of this one.
type Accusation struct {
	ID    string
	Chips []*pb.Chip
	Reach Reach
	// RepairedAt is zero while it stands.
	RepairedAt time.Time
}

// Fleet is what the service knows of machines, from all runs.
type Fleet interface {
	// Version changes whenever an answer of the other methods does.
	Version() uint64
	// Verdicts returns those against a chip, or all if that is nil.
	Verdicts(against *pb.Chip) []Accusation
	// RepairedAt returns when an operator answered a suspicion with a repair. It is zero while the suspicion stands.
	RepairedAt(Suspicion) time.Time
}

type noFleet struct{}

func (noFleet) Version() uint64                { return 0 }
func (noFleet) Verdicts(*pb.Chip) []Accusation { return nil }
func (noFleet) RepairedAt(Suspicion) time.Time { return time.Time{} }

// Heed tells a new judge where to learn of all runs' verdicts, and of repairs.
func (j *Judge) Heed(fleet Fleet) { j.fleet = fleet }

// accusations leaves out the writer of a wrong checkpoint, since its storage may be at fault.
func (j *Judge) accusations() []Accusation {
	all := slices.Clip(j.fleet.Verdicts(nil))
	for _, s := range j.Suspicions() {
		if inTraining(s.Work.Kind) {
			all = append(all, Accusation{s.ID, s.Suspects, wholeHost, j.fleet.RepairedAt(s)})
		}
	}
	return all
}

// reachedBy returns the chips of any launch that count as the accused.
func (rs *rosters) reachedBy(a Accusation) []standing.Chip {
	chips := accusedOf(a.Chips...)
	add := func(id fact.Chip, name string) {
		if !slices.ContainsFunc(chips, func(chip standing.Chip) bool { return chip.ID == id }) {
			chips = append(chips, standing.Chip{ID: id, Name: name})
		}
	}
	switch first := chips[0]; {
	case a.Reach == wholeHost:
		for _, s := range rs.byHost[first.ID.Host()] {
			add(fact.ChipFrom(s.serial, first.ID.Host()), "a chip of "+a.Chips[0].Host)
		}
	case a.Reach == AnyHost && a.Chips[0].Serial != "":
		for _, host := range rs.hostsOf(first.ID.Serial()) {
			add(fact.ChipFrom(first.ID.Serial(), host), first.Name)
		}
	}
	return chips
}

func accusedOf(chips ...*pb.Chip) (accused []standing.Chip) {
	for _, chip := range chips {
		accused = append(accused, standing.Chip{ID: fact.ChipOf(chip.Host, chip.Serial), Name: chip.Name})
	}
	return accused
}

func (d *derivation) find(kind standing.Kind, during standing.Period, reason string, accused ...standing.Chip) {
	d.known.Findings = append(d.known.Findings, &standing.Finding{Kind: kind, During: during, Accused: accused, Detail: reason})
}

// findIn states a finding about a span, with its reason.
func (d *derivation) findIn(kind standing.Kind, s span, accused ...*pb.Chip) {
	d.find(kind, s.period(), s.reason, accusedOf(accused...)...)
}

func (p point) stated() standing.Point { return standing.Point{Attempt: p.attempt, Step: p.step} }

func period(first, last point) standing.Period {
	return standing.Period{First: first.stated(), Last: last.stated()}
}

func (s span) period() standing.Period {
	return period(point{s.after.attempt, s.after.step + 1}, s.last)
}

func restOfAttempt(first point) standing.Period {
	return period(first, point{first.attempt, math.MaxUint32})
}

// stateAccusations states each for the launches that had its chips before their repair. This run's own are also about
// all attempts since the job first had the chip, as it may not have listed its launches. Until that is known, every
// attempt counts.
func (d *derivation) stateAccusations() {
	ls := &d.launches
	for _, a := range d.accusations() {
		kind, reason := standing.Verdict, namedSpan(a.Chips[0].Name, 0, 0).reason
		if a.Reach == wholeHost {
			kind, reason = standing.SuspectsHost, "host "+a.Chips[0].Host+" worked on it, and was the only suspect of an earlier error"
		}
		for _, chip := range ls.rosters.reachedBy(a) {
			for _, during := range ls.periodsOn(chip.ID, a.RepairedAt) {
				d.find(kind, during, reason, chip)
			}
		}
	}
	for _, during := range ls.periods(func(l launch) bool { return ls.rosters.overfull[l.number] }) {
		d.find(standing.Unrostered, during, "the chips that worked on it are not all known, so one may be faulty")
	}
	for _, v := range d.verdicts {
		chip := &pb.Chip{Host: v.Host, Name: v.Chip, Serial: v.Serial}
		first, _ := d.doubts.firstAttempt.get(keyOfChip(chip))
		d.findIn(standing.Verdict, namedSpan(v.Chip, first, v.Attempt), chip)
	}
	for _, s := range d.Suspicions() {
		for _, chip := range s.Suspects {
			first, _ := d.doubts.firstAttempt.get(keyOfChip(chip))
			steps := namedSpan(chip.Name, first, s.Work.Attempt)
			if steps.reason = chip.Name + " worked on it, and no other host is a suspect"; s.OnlyVerifiers {
				d.findIn(standing.Doubted, steps) // Its error may not be in a gradient.
			} else if inTraining(s.Work.Kind) {
				d.findIn(standing.Suspicion, steps, chip)
			}
		}
	}
}

// stateCases states the spoiled steps, and the open alarms. An alarm that comes after a certificate may never get an
// outcome, so it withholds the checkpoint meanwhile. It may also prove harmless, so no Dispute is appended yet.
func (d *derivation) stateCases() {
	for attempt, step := range d.cases.spoiled.values {
		if d.ofAttempt[attempt] != nil {
			d.find(standing.Spoiled, restOfAttempt(point{attempt, step}), "")
		}
	}
	for attempt, step := range d.cases.openAlarms {
		reason := fmt.Sprintf("an alarm about %s came after it was certified, and has yet to be heard", point{attempt, step})
		d.find(standing.Alarm, restOfAttempt(point{attempt, step}), reason)
	}
}

func (d *derivation) stateDoubts() {
	ds := &d.doubts
	for kind, all := range map[standing.Kind]spans{standing.Missed: ds.open, standing.Dissent: ds.dissents, standing.Doubted: ds.knowingly} {
		for _, s := range all {
			d.findIn(kind, s)
		}
	}
	for at := range ds.refuted.values {
		for _, attempt := range d.resumedFrom[at] {
			if copied, _ := ds.copied.get(original{point: at}); !copied {
				d.find(standing.Dissent, period(point{attempt, 0}, point{attempt, 0}), reasonRefutedOrigin)
			}
		}
	}
}

func (d *derivation) stateOrigins(marks []Mark) {
	for i, mark := range marks {
		if mark.Kind == 0 {
			continue
		}
		o := d.launches.origins[i]
		at := pointOf(o.At)
		reason := fmt.Sprintf("it descends from %s of run %q, %s", pointOf(o.Lineage), identity.Name(o.Run), cmp.Or(mark.Why, "which that run no longer trusts"))
		reason = fmt.Sprintf("%.1000s", reason)
		if d.find(mark.Kind, period(at, at), reason); at.step == 1 {
			at.step = 0 // Weights that a run takes at step 0 count from step 1.
			d.find(mark.Kind, period(at, at), reason)
		}
	}
}

// stateHalts lets a choice answer all halts so far. A lift without one answers only the newest, so that what an
// earlier choice left behind does not come back.
func (d *derivation) stateHalts() {
	for newest, h := range d.halts.all {
		d.known.Halts = append(d.known.Halts, standing.Halt{LastAttempt: h.lastAttempt})
		for _, lifted := range h.lifts {
			lift, answered := &standing.Lift{ChosenAfter: pointOf(lifted.After).stated()}, d.known.Halts[newest:]
			if steps, n := lifted.TrustedSteps, len(lifted.TrustedSteps)-1; n >= 0 {
				lift.Trusted, answered = d.stateUncertified(&pb.Lineage{Attempt: steps[n].Attempt, Step: steps[n].Step, Ancestors: steps[:n]}), d.known.Halts
			}
			if first := h.lifts[0].After; first.GetAttempt() == h.lastAttempt && len(d.ofAttempt[h.lastAttempt]) > 0 {
				lift.At = standing.State{Segment: d.ofAttempt[h.lastAttempt][0].Segment, Step: first.Step} // That attempt may go on, on sound chips.
			}
			for i := range answered {
				answered[i].Lift = lift
			}
		}
	}
}
