package judge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// Evidence against a checkpoint has the same effect whether it comes before the certificate or after.
// Before, the certificate says `tainted`. After, the certificate stays as it is, a Dispute is appended,
// and the checkpoint is never offered again.

// taintIn returns the first bad step that a lineage reports, or nil.
func taintIn(l *pb.Lineage) *pb.Point {
	switch {
	case l.FirstBad.GetAttempt() != 0:
		return l.FirstBad
	case l.Grade == pb.Grade_tainted:
		return &pb.Point{Attempt: l.Attempt, Step: l.Step}
	}
	return nil
}

// objects reports whether a report says that its own checkpoint holds wrong numbers. One such report is
// enough, however many other hosts say that the checkpoint is good.
func objects(r *pb.Report) bool {
	return taintIn(r.Lineage) != nil || slices.ContainsFunc(r.Checkpoint.Files, func(f *pb.File) bool { return !f.Matches })
}

// newTaint returns a report's first bad step, if the ledger does not have that as spoiled, or does not show
// that the job has gone on from it. A report with a checkpoint leaves the latter to its certificate.
func (j *Judge) newTaint(r *pb.Report) *pb.Point {
	if bad := taintIn(r.Lineage); bad != nil {
		if _, known := j.cases.spoiledBy(pointOf(bad)); !known {
			return bad
		}
	}
	if r.Checkpoint != nil || pointOf(r.Lineage).compare(j.position.point()) <= 0 {
		return nil
	}
	if _, shown := j.cases.spoiledBy(j.position.point()); shown && j.position.Attempt == r.Lineage.Attempt {
		return nil
	}
	if bad, spoiled := j.spoiledAncestor(r.Lineage); spoiled {
		return &pb.Point{Attempt: bad.attempt, Step: bad.step}
	}
	return nil
}

// passOnTaint spoils a state's own step if it descends from a spoiled one. So the taint outlasts the
// bounds on the history and on the spoiled attempts.
func (j *Judge) passOnTaint(c descendant) {
	if _, spoiled := j.spoiledAncestor(c); spoiled {
		j.cases.spoil(pointOf(c))
	}
}

// objectedTo returns the checkpoint that a report objects to, if the ledger has nothing against it.
func (j *Judge) objectedTo(r *pb.Report) *Checkpoint {
	if r.Checkpoint == nil || !objects(r) {
		return nil
	}
	if c := j.checkpoints.byKey[keyOfReport(r)]; c != nil && c.Grade != pb.Grade_tainted && c.Dispute == "" {
		return c
	}
	return nil
}

// extendsHistory reports whether a report must be recorded for the sake of its ancestors. One with a checkpoint leaves
// that to its certificate.
func (j *Judge) extendsHistory(r *pb.Report) bool {
	return r.Checkpoint == nil && j.history.needs(r.Lineage)
}

// holdObjection keeps a report of a taint, a damaged file or ancestors that the ledger does not have yet.
func (j *Judge) holdObjection(ev *pb.Evidence) {
	r := ev.GetReport()
	if (j.newTaint(r) != nil || j.objectedTo(r) != nil || j.extendsHistory(r)) && len(j.reports.objections) < maxDrafts {
		j.reports.objections = append(j.reports.objections, ev)
	}
}

// proposeObjections proposes an entry for the first objection that is still new. It takes one
// at a time, because many hosts send the same report and one entry answers them all.
func (j *Judge) proposeObjections(p *proposal) {
	for held := &j.reports; len(held.objections) > 0; held.objections = held.objections[1:] {
		r, host := held.objections[0].GetReport(), held.objections[0].Sender.Host
		if bad := j.newTaint(r); bad != nil {
			p.add(&pb.Entry{Body: &pb.Entry_Taint{Taint: &pb.Taint{FirstBad: bad, Host: host}}, Report: progressOf(r).report()})
			return
		}
		if c := j.objectedTo(r); c != nil {
			p.add(disputeOf(c, fmt.Sprintf("%s reported that %s", host, whyNotCertifiable(r))))
			return
		}
		if j.extendsHistory(r) {
			p.add(&pb.Entry{Body: &pb.Entry_Facts{Facts: j.facts}, Report: progressOf(r).report()})
			return
		}
	}
}

// proposeDisputes proposes an entry for each dispute that disputeDescendants has found.
func (j *Judge) proposeDisputes(p *proposal) {
	for _, c := range j.checkpoints.disputesDue {
		p.add(disputeOf(c, c.Dispute))
	}
}

func disputeOf(c *Checkpoint, reason string) *pb.Entry {
	return &pb.Entry{Body: &pb.Entry_Dispute{Dispute: &pb.Dispute{
		Attempt: c.Attempt, Step: c.Step, Path: c.Path, State: c.State, Grade: c.Grade, Reason: reason,
	}}}
}

// disputeDescendants withdraws the certified checkpoints that descend from the steps that entry e has just
// spoiled, or that it shows to descend from a spoiled step. It runs after every entry, so it covers every way in which
// a step can be spoiled, and it takes effect at once, before the Dispute entries are appended.
func (j *Judge) disputeDescendants(e *pb.Entry) {
	news := j.cases.justSpoiled
	if h := j.history; len(news) > 0 && e.WrittenS > 0 {
		first := slices.MinFunc(news, point.compare).attempt
		h.datedFrom = min(cmp.Or(h.datedFrom, first), first)
	}
	if from := j.history.changedFrom; from != nil && len(j.cases.spoiled.values) > 0 {
		news = append(slices.Clip(news), *from)
	}
	if len(news) == 0 {
		return
	}
	cause := "was convicted or left unresolved"
	if t := e.GetTaint(); t != nil {
		cause = "was reported as tainted by " + t.Host
	}
	oldest, firstSpoiled := slices.MinFunc(news, point.compare), j.firstSpoiled()
	for _, c := range j.checkpoints.from(oldest) {
		if !j.mayBeJustSpoiled(c, firstSpoiled) {
			continue
		}
		bad := firstSpoiled.of(c.Certificate)
		if bad == (point{}) {
			continue
		}
		if j.cases.spoil(pointOf(c.Certificate)); c.Grade > pb.Grade_tainted && c.Dispute == "" {
			j.checkpoints.dispute(c, fmt.Sprintf("it descends from %s, which %s after it was certified", bad, cause))
			j.checkpoints.disputesDue = append(j.checkpoints.disputesDue, c)
		}
	}
	j.passOnTaint(j.position.report().GetLineage())
	j.cases.justSpoiled = nil
}

// mayBeJustSpoiled quickly rules out the checkpoints for which the steps just spoiled change nothing. One host can
// spoil any number of steps, and each must not cost a look at every ancestor of every checkpoint.
func (j *Judge) mayBeJustSpoiled(c *Checkpoint, firstSpoiled *tracer[point]) bool {
	if _, spoiled := j.cases.spoiledBy(pointOf(c.Certificate)); spoiled {
		return c.Grade > pb.Grade_tainted && c.Dispute == ""
	}
	if bad, _ := firstSpoiled.unlisted(c.Certificate); bad != (point{}) {
		return true
	}
	return len(j.cases.justSpoiled) > maxAncestors || slices.ContainsFunc(j.cases.justSpoiled, func(bad point) bool {
		i, _ := slices.BinarySearchFunc(c.ancestors, bad, point.compare)
		return i < len(c.ancestors) && c.ancestors[i].attempt == bad.attempt
	})
}

func (ix *checkpointIndex) applyDispute(d *pb.Dispute) {
	key := checkpointKey{pointOf(d), d.Path, d.State}
	ix.disputesDue = slices.DeleteFunc(ix.disputesDue, func(c *Checkpoint) bool { return keyOfCertificate(c.Certificate) == key })
	if c := ix.byKey[key]; c != nil && c.Dispute == "" {
		ix.dispute(c, d.Reason)
	}
}

func (ix *checkpointIndex) dispute(c *Checkpoint, reason string) {
	c.Dispute = reason
	if c.Grade > pb.Grade_tainted { // A pending one was never offered, and is about to be graded `tainted`.
		ix.disputes++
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
		_, harmless := newVote(&pb.Case{Heard: r.GetCaseFile().GetClaims()}).acquit()
		return r.GetCaseFile() != nil && !harmless
	})
}

// suspensions returns a function that says why a certified checkpoint is temporarily not offered, or returns "".
//
// An alarm that arrives after the certificate may never get an outcome, so the checkpoint is withheld while
// the case is open. The alarm may also prove harmless, so no Dispute is appended yet. Nor is one for another
// run's dispute of an origin, or for a spoiled step before or in a gap that late reports may yet fill.
func (j *Judge) suspensions() func(*Checkpoint) string {
	disputed := func(o origin) bool { return o.mark.Disputed }
	hasGrounds := len(j.cases.openAlarms) > 0 || j.history.mayHaveGaps() || slices.ContainsFunc(j.launches.origins, disputed)
	why := j.suspensionsOfStates()
	return func(c *Checkpoint) string {
		if !hasGrounds || c.Grade <= pb.Grade_tainted || c.Dispute != "" {
			return ""
		}
		return why(c.Certificate)
	}
}

func (j *Judge) suspensionsOfStates() func(descendant) string {
	origins := j.markedOrigins(func(m Mark) bool { return m.Disputed })
	alarms, spoiled := j.history.firstAmong(j.cases.openAlarms, unreported), j.history.firstInGaps(j.cases.spoiled.values)
	return func(c descendant) string {
		if dispute := origins(c); dispute != "" {
			return dispute
		}
		if at := alarms.of(c); at != (point{}) {
			return fmt.Sprintf("an alarm about %s came after it was certified, and has yet to be heard", at)
		}
		if bad, _ := spoiled.unlisted(c); bad != (point{}) {
			return fmt.Sprintf("it may descend from %s, which was wrong or unresolved; the reports of the attempts in between have not arrived", bad)
		}
		return ""
	}
}

// contradicts reports whether a case file speaks against the fingerprint that an earlier one had
// found harmless: training got another, or two hosts that replayed the work agree on another.
func contradicts(file *pb.CaseFile, agreed string) bool {
	if slices.ContainsFunc(file.Claims, func(c *pb.Claim) bool { return !c.Replay && c.Fingerprint != agreed }) {
		return true
	}
	votes := newVote(&pb.Case{Heard: file.Claims})
	_, harmless := votes.acquit()
	return !harmless && slices.ContainsFunc(votes.shared, func(fingerprint string) bool { return fingerprint != agreed })
}

// outvotes reports whether, in any copy of a case file, two hosts agree on a different output from the one
// that training used. Damage in transit cannot make two claims agree, so here a single copy is believed.
func (b *bundle) outvotes(agreed string) bool {
	return slices.ContainsFunc(b.records, func(r record) bool {
		claims := r.GetCaseFile().GetClaims()
		shared := newVote(&pb.Case{Heard: claims}).shared
		return slices.ContainsFunc(claims, func(w *pb.Claim) bool {
			// Such witnesses are consistent with a harmless case if the chip only misreported its
			// fingerprint.
			excuses := func(c *pb.Claim) bool { return misreported(c, []*pb.Claim{w}) }
			return w.Fingerprint != agreed && slices.Contains(shared, w.Fingerprint) && !slices.ContainsFunc(claims, excuses)
		})
	})
}
