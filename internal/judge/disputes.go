package judge

import (
	"fmt"
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// Evidence against a checkpoint has the same effect whether it comes before the certificate or after.
// Before, the certificate says `tainted`. After, the certificate stays as it is, a Dispute is appended,
// and the checkpoint is never offered again.

// taintIn returns the first bad step that a lineage admits to, or nil.
func taintIn(l *pb.Lineage) *pb.Point {
	switch {
	case l.FirstBad.GetAttempt() != 0:
		return l.FirstBad
	case l.Grade == pb.Grade_tainted:
		return &pb.Point{Attempt: l.Attempt, Step: l.Step}
	}
	return nil
}

// objects reports whether a report says that its own checkpoint holds wrong numbers. One host's word
// is enough for that, and outweighs any number of others.
func objects(r *pb.Report) bool {
	return taintIn(r.Lineage) != nil || slices.ContainsFunc(r.Checkpoint.Files, func(f *pb.File) bool { return !f.Matches })
}

// newTaint returns a report's first bad step, unless the ledger has that as spoiled already.
func (j *Judge) newTaint(r *pb.Report) *pb.Point {
	bad := taintIn(r.Lineage)
	if _, known := j.docket.spoiledBy(pointOf(bad)); known {
		return nil
	}
	return bad
}

// objectedTo returns the checkpoint that a report objects to, if the ledger has nothing against it.
func (j *Judge) objectedTo(r *pb.Report) *Checkpoint {
	if r.Checkpoint == nil || !objects(r) {
		return nil
	}
	if c := j.shelf.byKey[keyOfReport(r)]; c != nil && c.Grade != pb.Grade_tainted && c.Dispute == "" {
		return c
	}
	return nil
}

// holdObjection keeps a report that says something bad which the ledger does not know.
func (j *Judge) holdObjection(ev *pb.Evidence) {
	r := ev.GetReport()
	if (j.newTaint(r) != nil || j.objectedTo(r) != nil) && len(j.reports.objections) < maxDrafts {
		j.reports.objections = append(j.reports.objections, ev)
	}
}

// proposeObjections takes one report at a time, since many hosts send the same.
func (j *Judge) proposeObjections(p *proposal) {
	for held := &j.reports; len(held.objections) > 0; held.objections = held.objections[1:] {
		r, host := held.objections[0].GetReport(), held.objections[0].Sender.Host
		if bad := j.newTaint(r); bad != nil {
			p.add(&pb.Entry{Body: &pb.Entry_Taint{Taint: &pb.Taint{FirstBad: bad, Host: host}}})
			return
		}
		if c := j.objectedTo(r); c != nil {
			p.add(disputeOf(c, fmt.Sprintf("%s reported that %s", host, flaw(r))))
			return
		}
	}
}

// proposeDisputes puts on record what disputeDescendants has found.
func (j *Judge) proposeDisputes(p *proposal) {
	for _, c := range j.shelf.disputesDue {
		p.add(disputeOf(c, c.Dispute))
	}
}

func disputeOf(c *Checkpoint, reason string) *pb.Entry {
	return &pb.Entry{Body: &pb.Entry_Dispute{Dispute: &pb.Dispute{
		Attempt: c.Attempt, Step: c.Step, Path: c.Path, State: c.State, Grade: c.Grade, Reason: reason,
	}}}
}

// disputeDescendants follows every entry, so it does not matter how a step came to be spoiled. It
// withdraws the step's certified descendants at once, without waiting for their Dispute entries.
func (j *Judge) disputeDescendants(e *pb.Entry) {
	if len(j.docket.justSpoiled) == 0 {
		return
	}
	cause := "was convicted or left unresolved"
	if t := e.GetTaint(); t != nil {
		cause = "was reported as tainted by " + t.Host
	}
	oldest := slices.MinFunc(j.docket.justSpoiled, point.compare)
	first, _ := slices.BinarySearchFunc(j.shelf.all, oldest, func(c *Checkpoint, p point) int { return pointOf(c).compare(p) })
	for _, c := range j.shelf.all[first:] {
		bad, spoiled := j.spoiledAncestor(c.Certificate)
		if !spoiled || c.Grade <= pb.Grade_tainted {
			continue
		}
		// A certificate lists only its last 64 ancestors, so later ones learn of it from this one.
		j.docket.spoil(pointOf(c))
		if c.Dispute == "" {
			j.shelf.dispute(c, fmt.Sprintf("it descends from %s, which %s after it was certified", bad, cause))
			j.shelf.disputesDue = append(j.shelf.disputesDue, c)
		}
	}
	j.docket.justSpoiled = nil
}

func (s *shelf) applyDispute(d *pb.Dispute) {
	key := checkpointKey{pointOf(d), d.Path, d.State}
	s.disputesDue = slices.DeleteFunc(s.disputesDue, func(c *Checkpoint) bool { return keyOfCertificate(c.Certificate) == key })
	if c := s.byKey[key]; c != nil && c.Dispute == "" {
		s.dispute(c, d.Reason)
	}
}

func (s *shelf) dispute(c *Checkpoint, reason string) {
	c.Dispute = reason
	if c.Grade > pb.Grade_tainted { // A pending one was never offered, and is about to be graded `tainted`.
		s.disputes++
	}
}

// isAlarm reports whether a claim says by itself that training may have got wrong numbers: its checks
// failed, or it is about work that every replica does, which is claimed only when replicas differ.
func isAlarm(c *pb.Claim) bool {
	return !c.Replay && (!sound(c) || c.Work.Kind == pb.Work_copy || c.Work.Kind == pb.Work_update)
}

// contested reports whether any one host has sent a case file that would not find the work harmless.
func (b *bundle) contested() bool {
	return slices.ContainsFunc(b.records, func(r record) bool {
		_, harmless := newBench(&pb.Case{Heard: r.GetCaseFile().GetClaims()}).acquit()
		return r.GetCaseFile() != nil && !harmless
	})
}

// suspension says why a certified checkpoint is not offered for now, or returns "". An alarm that
// comes late may never be heard, so it cannot wait for its outcome. It may prove harmless, so no
// Dispute is appended until then.
func (j *Judge) suspension(c *Checkpoint) string {
	if len(j.docket.openAlarms) == 0 || c.Grade <= pb.Grade_tainted {
		return ""
	}
	for _, p := range ancestry(c) {
		if step, ok := j.docket.openAlarms[p.attempt]; ok && step <= p.step {
			return fmt.Sprintf("an alarm about %s came after it was certified, and has yet to be heard", point{p.attempt, step})
		}
	}
	return ""
}

// noteOpenAlarms works out openAlarms again.
func (d *docket) noteOpenAlarms() {
	clear(d.openAlarms)
	for key := range d.alarmed {
		if c := d.cases[key]; c == nil || c.Outcome != pb.Case_open {
			delete(d.alarmed, key)
		} else if first, ok := d.openAlarms[key.attempt]; !ok || key.step < first {
			d.openAlarms[key.attempt] = key.step
		}
	}
}

// contradicts reports whether a case file speaks against the fingerprint that an earlier one had
// found harmless: training got another, or two hosts that replayed the work agree on another.
func contradicts(h *pb.CaseFile, agreed string) bool {
	if slices.ContainsFunc(h.Claims, func(c *pb.Claim) bool { return !c.Replay && c.Fingerprint != agreed }) {
		return true
	}
	b := newBench(&pb.Case{Heard: h.Claims})
	_, harmless := b.acquit()
	return !harmless && slices.ContainsFunc(b.shared, func(fingerprint string) bool { return fingerprint != agreed })
}

// outvotes reports whether any copy of a case file has two hosts agree on another output than training
// used. Damage in relay cannot make two claims agree, so one host's copy is believed in that.
func (b *bundle) outvotes(agreed string) bool {
	return slices.ContainsFunc(b.records, func(r record) bool {
		claims := r.GetCaseFile().GetClaims()
		shared := newBench(&pb.Case{Heard: claims}).shared
		return slices.ContainsFunc(claims, func(w *pb.Claim) bool {
			// A harmless case may have had such witnesses all along, if the chip only misreported.
			excuses := func(c *pb.Claim) bool { return misreported(c, []*pb.Claim{w}) }
			return w.Fingerprint != agreed && slices.Contains(shared, w.Fingerprint) && !slices.ContainsFunc(claims, excuses)
		})
	})
}
