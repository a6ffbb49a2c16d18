package judge

import (
	"cmp"
	"math"
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// A job may train on during a halt, and nobody has trusted those steps either. Their reports may come long after the
// lift. So each report says when its worker began and when it was written, and takes the halt's doubt as far as that
// worker may have come before the lift. Two hosts must say that they began before it, since one may have a slow clock.

// wasLiftedAfter reports whether the newest halt was lifted after a time in a record. Earlier releases give none.
func (h *halts) wasLiftedAfter(seconds float64) bool {
	return h.doubt != nil && !h.stands && seconds > 0 && seconds < float64(h.liftedAt.UnixMicro())/1e6
}

// beganBeforeLift reports whether a report's worker did, and another host of its attempt bears that out.
func (h *halts) beganBeforeLift(ev *pb.Evidence) bool {
	if !h.wasLiftedAfter(ev.BeganS) {
		return false
	}
	hosts, _ := h.early.get(ev.GetReport().Lineage.Attempt)
	return len(hosts) > 1 || ev.GetReport().Hosts == 1
}

// lacksHaltedChips reports whether a job knows all chips that halted the run to be faulty, and trains on none of them.
func (h *halts) lacksHaltedChips(r *pb.Report) bool {
	return len(r.Named) < maxNamedReported && !slices.ContainsFunc(h.misses, func(miss *pb.Halt) bool {
		serial := miss.Claims[0].Chip.Serial
		return !slices.Contains(r.Lineage.Convicted, serial) || slices.ContainsFunc(r.Named, func(c *pb.Chip) bool { return c.Serial == serial })
	})
}

// newReach returns what a record adds to the halt's doubt, or nil.
func (j *Judge) newReach(ev *pb.Evidence) *pb.HaltReach {
	return cmp.Or(j.halts.ownReach(ev), j.resumedReach(ev))
}

// resumedReach is for a job that goes on from an attempt of the halt, whose own reports have not come.
func (j *Judge) resumedReach(ev *pb.Evidence) *pb.HaltReach {
	h, from := &j.halts, pointOf(ev.ResumedFrom)
	if !h.wasLiftedAfter(ev.ResumedBeganS) || h.reachIsFinal || from.compare(pointOf(h.doubt.UpTo)) <= 0 || from.attempt >= ev.GetReport().GetLineage().GetAttempt() {
		return nil
	}
	_, heard := slices.BinarySearchFunc(j.checkpoints.all, from.attempt, func(c *Checkpoint, attempt uint32) int { return cmp.Compare(c.Attempt, attempt) })
	if heard && from.attempt > h.doubt.UpTo.Attempt { // Its hosts have placed it after the lift, whatever the storage's clock says.
		return nil
	}
	return &pb.HaltReach{UpTo: &pb.Point{Attempt: from.attempt, Step: from.step}}
}

// ownReach is for the steps of a report's own worker.
func (h *halts) ownReach(ev *pb.Evidence) *pb.HaltReach {
	r := ev.GetReport()
	if r == nil || !h.stands && !h.beganBeforeLift(ev) {
		return nil
	}
	at, upTo := pointOf(r.Lineage), pointOf(h.doubt.UpTo)
	final := !h.stands && !h.wasLiftedAfter(ev.WrittenS)
	if at.compare(upTo) <= 0 || final && h.reachIsFinal {
		return nil
	}
	if n := len(r.Lineage.Ancestors); n > 0 && h.lacksHaltedChips(r) { // Such a job need not restart.
		at = pointOf(r.Lineage.Ancestors[n-1])
	}
	if at.attempt > r.Lineage.Attempt || at.compare(upTo) <= 0 && !final {
		return nil
	}
	return &pb.HaltReach{UpTo: &pb.Point{Attempt: at.attempt, Step: at.step}, Final: final}
}

// holdHaltReach keeps a report that adds to the doubt. One that does not fit comes again, because it is not settled.
func (j *Judge) holdHaltReach(ev *pb.Evidence) {
	h := &j.halts
	if r := ev.GetReport(); r != nil && h.wasLiftedAfter(ev.BeganS) {
		if hosts, _ := h.early.get(r.Lineage.Attempt); len(hosts) < 2 && !slices.Contains(hosts, ev.Sender.Host) {
			h.early.put(r.Lineage.Attempt, append(hosts, ev.Sender.Host))
		}
	}
	if j.newReach(ev) != nil && len(h.held) < maxUnmatchedReports {
		h.held = append(h.held, ev)
	}
}

// proposeHaltReach comes before the certificates. It takes the furthest report from before the lift, or else the first
// from after it, since one entry then answers the others.
func (j *Judge) proposeHaltReach(p *proposal) {
	h := &j.halts
	h.held = slices.DeleteFunc(h.held, func(ev *pb.Evidence) bool { return j.newReach(ev) == nil })
	var best *pb.HaltReach
	for _, ev := range h.held {
		if reach := j.newReach(ev); best == nil || !reach.Final && (best.Final || pointOf(reach.UpTo).compare(pointOf(best.UpTo)) > 0) {
			best = reach
		}
	}
	if best != nil {
		p.add(&pb.Entry{Body: &pb.Entry_Facts{Facts: j.facts}, HaltReach: best})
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
	h.doubt.UpTo, h.reachIsFinal = &pb.Point{Attempt: at.attempt, Step: at.step}, h.reachIsFinal || reach.Final
}
