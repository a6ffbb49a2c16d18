package judge

import (
	"errors"
	"math"
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// A job may train on during a halt, and nobody has trusted those steps either. Their reports may come long after the
// lift, or never. So a job notes in its lineage where it stood when it heard of the lift, and every descendant has that
// note. All steps up to there are in doubt, and all those of a lineage without the note. No clock has a part in this.

const maxHeardLifts = 8

func validateLifts(l *pb.Lineage) error {
	if len(l.Lifts) > maxHeardLifts {
		return errors.New("a lineage lists too many lifted halts")
	}
	for _, lift := range l.Lifts {
		if err := checkLength("a halt's id", lift.Halt); err != nil {
			return err
		}
	}
	return nil
}

// isAnnounced reports whether the newest halt is lifted, and jobs are told of that.
func (h *halts) isAnnounced() bool { return h.doubt != nil && len(h.doubt.Lift) > 0 }

// liftID identifies the newest lift. A restore can bring a halt back, and news of its first lift says nothing of the next.
func (h *halts) liftID() string {
	if len(h.lifted) == 0 {
		return ""
	}
	return id(h.lifted[len(h.lifted)-1].Halt, h.liftedAt.UnixNano())
}

// Lifted returns the id of the newest lift, for jobs to note, or "" if there was none.
func (j *Judge) Lifted() string { return j.halts.liftID() }

// lastBeforeLift returns where a lineage stood when it heard of the lift, or else where it stands.
func (d *haltDoubt) lastBeforeLift(l *pb.Lineage) (at point, heard bool) {
	i := slices.IndexFunc(l.Lifts, func(lift *pb.HeardLift) bool { return slices.Contains(d.Lift, lift.Halt) })
	if i < 0 {
		return pointOf(l), false
	}
	return pointOf(l.Lifts[i].At), true
}

// hasUnreportedSteps reports whether a lineage may have steps of the halt that UpTo does not reach yet. d may be nil.
func (d *haltDoubt) hasUnreportedSteps(l *pb.Lineage) bool {
	if d == nil || !d.Stands && len(d.Lift) == 0 {
		return false
	}
	at, _ := d.lastBeforeLift(l)
	return at.step > 0 && at.compare(pointOf(d.UpTo)) > 0
}

// wouldHaveTainted reports whether a late checkpoint says that it was written while the halt stood. It is in doubt
// anyway, so a wrong clock can only decide whether an operator may still trust it.
func (h *halts) wouldHaveTainted(ev *pb.Evidence) bool {
	if !h.isAnnounced() {
		return false
	}
	l := ev.GetReport().Lineage
	_, heard := h.doubt.lastBeforeLift(l)
	return !heard && h.precedes(pointOf(l)) && ev.WrittenS > 0 && ev.WrittenS < float64(h.liftedAt.UnixMicro())/1e6
}

// newReach returns what a record adds to the halt's doubt, or nil. After the lift only a checkpoint needs an entry,
// since any later lineage speaks for itself.
func (j *Judge) newReach(ev *pb.Evidence) *pb.HaltReach {
	h, r := &j.halts, ev.GetReport()
	if r == nil || !h.stands && (!h.isAnnounced() || r.Checkpoint == nil) {
		return nil
	}
	at, _ := h.doubt.lastBeforeLift(r.Lineage)
	if at.attempt > r.Lineage.Attempt || at.compare(pointOf(h.doubt.UpTo)) <= 0 {
		return nil
	}
	return &pb.HaltReach{UpTo: &pb.Point{Attempt: at.attempt, Step: at.step}}
}

// holdHaltReach keeps a report that adds to the doubt. One that does not fit comes again, because it is not settled.
func (j *Judge) holdHaltReach(ev *pb.Evidence) {
	if h := &j.halts; j.newReach(ev) != nil && len(h.held) < maxUnmatchedReports {
		h.held = append(h.held, ev)
	}
}

// proposeHaltReach comes before the certificates. It takes the furthest report, since one entry then answers the others.
func (j *Judge) proposeHaltReach(p *proposal) {
	h := &j.halts
	h.held = slices.DeleteFunc(h.held, func(ev *pb.Evidence) bool { return j.newReach(ev) == nil })
	if len(h.held) > 0 {
		byReach := func(a, b *pb.Evidence) int { return pointOf(j.newReach(a).UpTo).compare(pointOf(j.newReach(b).UpTo)) }
		p.add(&pb.Entry{Body: &pb.Entry_Facts{Facts: j.facts}, HaltReach: j.newReach(slices.MaxFunc(h.held, byReach))})
	}
}

func (j *Judge) applyHaltReach(reach *pb.HaltReach) {
	h, at := &j.halts, pointOf(reach.UpTo)
	if h.doubt == nil {
		return
	}
	if j.recordedUpTo = later(j.recordedUpTo, at); h.stands {
		at.step = math.MaxUint32
	}
	at = later(at, pointOf(h.doubt.UpTo))
	h.doubt.UpTo = &pb.Point{Attempt: at.attempt, Step: at.step}
}
