package judge

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	// matchingReports is how many hosts must send the same report to certify a checkpoint.
	matchingReports = 3
	// Bounds on the state in reports. A report that does not fit is sent again by its agent.
	maxUnmatchedReports = 1 << 14
	maxRelays           = 1 << 12
	maxDrafts           = 64
)

// reports holds what follows from reports and is not yet in the ledger.
type reports struct {
	// senders lists the hosts that sent each report with a checkpoint.
	senders *boundedMap[digest, []string]
	// firstRelay has, for a report and a host, the first other host that relayed the report on its behalf.
	firstRelay *boundedMap[relayKey, string]
	// drafts are certificates that have their reports, but have not been checked against the cases.
	drafts []*pb.Certificate
	// overwrites are checkpoints that a report shows to have been replaced on disk.
	overwrites []*pb.Overwrite
	// facts is the next Facts entry.
	facts *pb.Facts
	// objections are reports of a taint or a damaged file that the ledger does not have yet.
	objections []*pb.Evidence
}

type relayKey struct {
	report digest
	host   string
}

// backers records that sender sent the report with digest d, and returns all hosts that back that report. A
// host counts if it sent the report itself, or if two other hosts relayed it on its behalf.
func (held *reports) backers(d digest, sender string, relayedFor []string) []string {
	hosts, _ := held.senders.get(d)
	add := func(host string) {
		if len(hosts) < matchingReports && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
			held.senders.put(d, hosts)
		}
	}
	add(sender)
	for _, host := range relayedFor {
		if first, ok := held.firstRelay.get(relayKey{d, host}); !ok {
			held.firstRelay.put(relayKey{d, host}, sender)
		} else if first != sender {
			add(host)
		}
	}
	return hosts
}

// addsFacts reports whether a report tells more than the known facts, which may be nil.
func addsFacts(r *pb.Report, known *pb.Facts) bool {
	return known == nil || r.Lineage.NotDeterministic && r.Lineage.Attempt > known.NotDeterministicAttempt
}

// reportSettled reports whether a report would tell the ledger nothing new.
func (j *Judge) reportSettled(r *pb.Report) bool {
	return !addsFacts(r, j.facts) && j.newTaint(r) == nil && j.objectedTo(r) == nil && !j.extendsHistory(r) &&
		(r.Checkpoint == nil || j.checkpoints.knows(keyOfReport(r)))
}

// holdReport takes in a report that is not settled. Once enough hosts have sent the same one, it drafts the
// checkpoint's certificate. One host is enough if it says that the checkpoint is bad.
func (j *Judge) holdReport(ev *pb.Evidence) {
	held, r := &j.reports, ev.GetReport()
	if j.facts == nil && held.facts == nil {
		held.facts = &pb.Facts{Hosts: r.Hosts, Chips: r.Chips}
	}
	if r.Lineage.NotDeterministic && addsFacts(r, j.facts) && addsFacts(r, held.facts) && j.confirmsNotDeterministic(ev) {
		held.facts = &pb.Facts{Hosts: r.Hosts, Chips: r.Chips, NotDeterministicAttempt: r.Lineage.Attempt}
	}
	j.holdObjection(ev)
	if r.Checkpoint == nil {
		return
	}
	key, tainted := keyOfReport(r), objects(r)
	if i := slices.IndexFunc(held.drafts, func(c *pb.Certificate) bool { return keyOfCertificate(c) == key }); i >= 0 {
		if !tainted || held.drafts[i].Grade == pb.Grade_tainted {
			return
		}
		held.drafts = slices.Delete(held.drafts, i, i+1)
	}
	d := digestOf(r)
	senders := held.backers(d, ev.Sender.Host, ev.RelayedFor)
	switch {
	case tainted || uint32(len(senders)) >= min(matchingReports, r.Hosts):
		if len(held.drafts) < maxDrafts {
			held.drafts = append(held.drafts, j.draft(ev, d, senders))
		}
	case len(held.overwrites) < maxDrafts:
		// Too few hosts have reported to certify the new checkpoint, and the rest may never do so. But
		// whatever was at that path before is already gone, and must no longer be offered.
		by := &pb.Point{Attempt: key.attempt, Step: key.step}
		held.overwrites = append(held.overwrites, &pb.Overwrite{Path: key.path, By: by, State: key.state})
	}
}

// draft grades a checkpoint by its report alone.
func (j *Judge) draft(ev *pb.Evidence, d digest, senders []string) *pb.Certificate {
	r := ev.GetReport()
	l := r.Lineage
	c := &pb.Certificate{
		Id: id(j.run, l.Attempt, l.Step, r.Checkpoint.Path, l.State), Run: j.run,
		Attempt: l.Attempt, Step: l.Step, State: l.State, Ancestors: l.Ancestors, FirstAttempt: l.FirstAttempt,
		Path: r.Checkpoint.Path, Files: r.Checkpoint.Files, Rescue: r.Checkpoint.Rescue, EarlierSaves: r.Checkpoint.EarlierSaves,
		Grade: l.Grade, Earned: l.Grade, LineageDigest: l.Digest,
		ReportDigest: hex.EncodeToString(d[:]), ReportedBy: slices.Clone(senders),
		Hosts: r.Hosts, Chips: r.Chips, Named: r.Named, TakenAsGiven: l.TakenAsGiven,
		Given: r.Checkpoint.Given, Launch: new(ev.Launch.GetFirstAttempt()),
	}
	if l.Grade != pb.Grade_clean {
		c.LastPassedSample, c.Budget = l.LastPassedSample, l.Budget
	}
	switch l.Grade {
	case pb.Grade_sampled:
		c.MissChance = 1 - l.ReplayShare
	case pb.Grade_screened:
		c.Screening = l.Screening
	}
	c.Reason = whyNotCertifiable(r)
	// Without this rule, one member of a new run could pose as a single-host job and have any path certified.
	if first := cmp.Or(j.facts, j.reports.facts); c.Reason == "" && r.Hosts == 1 && first.GetHosts() > 1 {
		c.Reason = "the run began on several hosts, so one host's word does not certify it"
	}
	if c.Reason == "" && j.halts.wouldHaveTainted(ev) {
		c.Reason = j.halts.whyTainted()
	}
	if c.Reason != "" {
		c.Grade = pb.Grade_tainted
	}
	return c
}

// whyNotCertifiable says why a report cannot certify its checkpoint, or returns "" if it can.
func whyNotCertifiable(r *pb.Report) string {
	switch l := r.Lineage; {
	case l.NotDeterministic:
		return reasonNotDeterministic
	case l.FirstBad.GetAttempt() != 0:
		return fmt.Sprintf("%s was applied though wrong or unresolved", pointOf(l.FirstBad))
	case l.Grade <= pb.Grade_tainted:
		return "the workers could not vouch for every step that led here"
	case r.ChipsCounted != r.Chips:
		return fmt.Sprintf("its tally counted %d of %d chips", r.ChipsCounted, r.Chips)
	case r.Hosts == 1 && l.Grade != pb.Grade_screened: // screened needs only each chip's own checks
		return "a job on one host has no other host to check it"
	case len(r.Checkpoint.Files) == 0:
		return "it has no files"
	}
	for _, f := range r.Checkpoint.Files {
		if f.WriterHost == "" || f.ReaderHost == "" || f.ReaderHost == f.WriterHost && r.Hosts > 1 {
			return fmt.Sprintf("%.140s was not read back by another host than its writer's", f.Name)
		}
		if !f.Matches || f.Digest == "" {
			return fmt.Sprintf("%.140s does not hold the state that the replicas voted for", f.Name)
		}
	}
	return ""
}

func (j *Judge) proposeFacts(p *proposal) {
	if f := j.reports.facts; f != nil && (j.facts == nil || f.NotDeterministicAttempt > j.facts.NotDeterministicAttempt) {
		p.add(&pb.Entry{Body: &pb.Entry_Facts{Facts: f}})
	}
}

// proposeCertificates proposes a certificate for each draft, and a final one for each pending checkpoint
// whose cases have ended.
func (j *Judge) proposeCertificates(p *proposal) {
	held := &j.reports
	held.drafts = slices.DeleteFunc(held.drafts, func(c *pb.Certificate) bool { return j.checkpoints.knows(keyOfCertificate(c)) })
	if len(held.drafts)+len(j.checkpoints.pending) == 0 {
		return
	}
	// Pending certificates go first, because a new certificate may evict one of them from the index.
	var candidates []*pb.Certificate
	for _, c := range j.checkpoints.pending {
		candidates = append(candidates, c.Certificate)
	}
	spoiled, open, awaited := j.firstSpoiled(), j.history.firstIfAny(j.firstOpenSteps(), possible), map[uint32]uint32{}
	await := trace(j.history, func(none struct{}, s stretch) struct{} {
		if s.certainty != unreported {
			awaited[s.last.attempt] = max(awaited[s.last.attempt], s.last.step)
		}
		return none
	})
	var due []*pb.Entry
	for i, c := range append(candidates, held.drafts...) {
		grade, reason := j.grade(c, spoiled, open)
		if grade == pb.Grade_pending {
			await.of(c)
		}
		if isDraft := i >= len(candidates); (isDraft && !j.awaitsList(c) || !isDraft && grade != pb.Grade_pending) && len(due) < maxProposalEntries {
			c = proto.CloneOf(c)
			c.Grade, c.Reason, c.Time = grade, reason, nil
			due = append(due, &pb.Entry{Body: &pb.Entry_Certificate{Certificate: c}})
		}
	}
	// An open case that holds up a certificate must be in the ledger before that certificate. Otherwise a
	// node that takes over would find the pending certificate, see no open case, and grade it clean. But so many
	// that the index would have to give up on some stay with their agents, and reach that node as late evidence.
	for _, b := range j.inbox.oldestFirst() {
		if j.cases.open >= crowdedAt {
			break
		}
		key := keyOfWork(b.work)
		if step, ok := awaited[b.work.Attempt]; ok && b.work.Step <= step && j.cases.byWork[key] == nil && !j.cases.isFinished(key) {
			p.add(&pb.Entry{Body: &pb.Entry_Case{Case: &pb.Case{Work: b.work}}})
		}
	}
	for _, e := range due {
		p.add(e)
	}
}

func (j *Judge) proposeOverwrites(p *proposal) {
	held := &j.reports
	held.overwrites = slices.DeleteFunc(held.overwrites, func(o *pb.Overwrite) bool { return len(j.checkpoints.overwrittenBy(o)) == 0 })
	if len(held.overwrites) > 0 {
		p.add(&pb.Entry{Body: &pb.Entry_Overwrite{Overwrite: held.overwrites[0]}})
	}
}

// grade checks a draft or a pending certificate against the cases in its ancestry.
func (j *Judge) grade(c *pb.Certificate, firstSpoiled *tracer[point], firstOpen func(descendant) point) (grade pb.Grade, reason string) {
	if c.Grade == pb.Grade_tainted {
		return c.Grade, c.Reason
	}
	if known := j.checkpoints.byKey[keyOfCertificate(c)]; known != nil && known.Dispute != "" {
		return pb.Grade_tainted, known.Dispute
	}
	if j.halts.stands && j.halts.precedes(pointOf(c)) {
		return pb.Grade_tainted, j.halts.whyTainted()
	}
	if bad := firstSpoiled.of(c); bad != (point{}) {
		return pb.Grade_tainted, fmt.Sprintf("it descends from %s, which was convicted or unresolved", bad)
	}
	if oldest := listed(c)[0].attempt; oldest <= j.cases.forgottenAttempt && j.cases.forgottenAttempt > 0 {
		return pb.Grade_tainted, fmt.Sprintf("it descends from attempt %d, whose cases are too old to look up", oldest)
	}
	if open := firstOpen(c); open != (point{}) {
		return pb.Grade_pending, fmt.Sprintf("a case about %s is still open", open)
	}
	return c.Earned, ""
}

// spoiledAncestor returns the first spoiled step that led to the given state, if there is one.
func (j *Judge) spoiledAncestor(c descendant) (point, bool) {
	bad := j.firstSpoiled().of(c)
	return bad, bad != point{}
}

func (j *Judge) firstSpoiled() *tracer[point] {
	return j.history.firstAmong(j.cases.spoiled.values, certain).remembering(&j.memos.spoiled)
}
