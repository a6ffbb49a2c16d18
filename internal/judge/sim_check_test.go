package judge

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// truth is what really happened in a schedule. The checks use it, and none of the judge's own rules.
type truth struct {
	disputes    []*dispute
	checkpoints map[point]*savedState
	saved       []*savedState
	about       map[*pb.Evidence]*dispute
	lost        map[*pb.Evidence]bool
	// checksMissed says that the self-check passed a wrong result, which is outside the fault model.
	checksMissed bool
	draining     bool

	namings    map[string]*lastNaming // by chip
	verdictIDs map[string]bool
	// newestCase is the newest step that the ledger has a case or a verdict about.
	newestCase point
	// framed says that faulty chips outvoted a healthy one, because no other host's replay was right.
	framed bool
}

func newTruth() truth {
	return truth{
		checkpoints: map[point]*savedState{}, namings: map[string]*lastNaming{}, verdictIDs: map[string]bool{},
		about: map[*pb.Evidence]*dispute{}, lost: map[*pb.Evidence]bool{},
	}
}

type dispute struct {
	work      *pb.Work
	claims    []*pb.Claim // every claim that a chip really made
	caseFiles map[digest][]*pb.Evidence
	link      *pb.Link // if the work is a message
	// known says that the service has settled a record of it, so it may never again act as if it did not
	// know.
	known bool
}

type lastNaming struct {
	*pb.Verdict
	repaired *pb.Repaired // the entry that answers it
	before   *lastNaming
}

type savedState struct {
	state
	path       string
	filesMatch bool
	reports    []*pb.Evidence
	grade      pb.Grade // in the ledger
}

func (d *dispute) corrupts() bool {
	return slices.ContainsFunc(d.claims, func(c *pb.Claim) bool { return !c.Replay && c.Result != right })
}

// hostsWith counts the hosts, other than one, with a claim that passes a test.
func hostsWith(claims []*pb.Claim, except string, test func(*pb.Claim) bool) int {
	hosts := map[string]bool{}
	for _, c := range claims {
		if c.Chip.Host != except && test(c) {
			hosts[c.Chip.Host] = true
		}
	}
	return len(hosts)
}

// confusing reports whether chips on different hosts got the same wrong result, and at least one passed its
// checks.
func (d *dispute) confusing() bool {
	return hostsWith(d.claims, "", func(c *pb.Claim) bool { return c.Fingerprint == alike }) > 1 &&
		slices.ContainsFunc(d.claims, func(c *pb.Claim) bool { return c.Fingerprint == alike && c.Checks != pb.Claim_failed })
}

func senders(records []*pb.Evidence) int {
	hosts := map[string]bool{}
	for _, ev := range records {
		hosts[ev.Sender.Host] = true
	}
	return len(hosts)
}

// surviving counts the hosts that did not lose their copy of a record.
func (w *world) surviving(records []*pb.Evidence) int {
	return senders(slices.DeleteFunc(slices.Clone(records), func(ev *pb.Evidence) bool { return w.lost[ev] }))
}

// onlyCaseFile returns the claims of onlyFile.
func (w *world) onlyCaseFile(d *dispute) []*pb.Claim { return w.onlyFile(d).GetClaims() }

// onlyFile returns the dispute's case file, if there was just one and two hosts' copies of it have survived.
func (w *world) onlyFile(d *dispute) (file *pb.CaseFile) {
	pairs := 0
	for _, copies := range d.caseFiles {
		if senders(copies) > 1 {
			pairs++
		}
		if w.surviving(copies) > 1 {
			file = copies[0].GetCaseFile()
		}
	}
	if pairs > 1 {
		return nil
	}
	return file
}

// checkEntry holds each entry to the promises as it is appended. told lists the disputes that its
// proposer had been told of.
func (w *world) checkEntry(e *pb.Entry, told []*dispute) {
	w.tally["entry: "+kindOf(e)]++
	switch body := e.Body.(type) {
	case *pb.Entry_Verdict:
		w.checkVerdict(body.Verdict)
		w.newestCase = later(w.newestCase, pointOf(body.Verdict))
	case *pb.Entry_Repaired:
		w.checkRepaired(body.Repaired)
	case *pb.Entry_Certificate:
		w.checkCertificate(body.Certificate, told)
	case *pb.Entry_Case:
		w.tally["case: "+body.Case.Outcome.String()]++
		if body.Case.Work.Kind == pb.Work_message && LoneSuspect(body.Case) != "" {
			w.checkPathSuspect(body.Case)
		}
		w.newestCase = later(w.newestCase, pointOf(body.Case.Work))
	case *pb.Entry_Halt:
		w.require(w.checksMissed, "liveness: halted, though the self-check missed nothing")
	}
}

func (w *world) checkVerdict(v *pb.Verdict) {
	i := slices.IndexFunc(w.disputes, func(d *dispute) bool { return proto.Equal(d.work, v.Claims[0].Work) })
	d := w.disputes[i]
	made := func(chip, fingerprint string, asWitness bool) bool {
		return slices.ContainsFunc(d.claims, func(c *pb.Claim) bool {
			return c.Chip.Name == chip && c.Fingerprint == fingerprint &&
				(!asWitness || c.Checks != pb.Claim_failed && (c.Replay || d.work.Kind == pb.Work_update))
		})
	}
	w.require(made(v.Chip, v.Claimed, false), "promise 1: %s is named for a claim that it never made", v.Chip)
	hosts := map[string]bool{v.Host: true}
	for _, witness := range v.Witnesses {
		w.require(made(witness.Chip, witness.Fingerprint, true), "promise 1: %s made no such sound replay", witness.Chip)
		w.require(witness.Fingerprint == v.Witnesses[0].Fingerprint && witness.Fingerprint != v.Claimed,
			"promise 1: the witnesses do not agree against %s", v.Chip)
		w.require(!w.wasBarred(witness.Chip, pointOf(v)) && w.chipOf(witness.Chip).Serial != w.disqualifiedSerial,
			"promise 1: the witness %s had been named", witness.Chip)
		hosts[witness.Host] = true
	}
	w.require(len(hosts) >= 3, "promise 1: %s is named without replays from two other hosts", v.Chip)
	w.require(d.link == nil, "promise 1: %s is named for a damaged message", v.Chip)
	if !w.chipOf(v.Chip).faulty() {
		// No rule can save a chip if, in some case file, all other hosts' sound replays were wrong.
		alone := false
		for _, copies := range d.caseFiles {
			backs := func(c *pb.Claim) bool { return c.Fingerprint == right && c.Checks != pb.Claim_failed }
			alone = alone || senders(copies) > 1 && hostsWith(copies[0].GetCaseFile().Claims, v.Host, backs) == 0
		}
		w.require(alone, "promise 1: the healthy %s is named, though another host spoke for it", v.Chip)
		w.tally["healthy chip named: no other host's replay was right"]++
		w.framed = true
	}
	if before := w.namings[v.Chip]; before != nil {
		w.tally["named again"]++
		w.require(before.repaired != nil && v.Follows == before.Id, "promise 4: %s is named twice, with no repair between", v.Chip)
		w.require(pointOf(v).compare(pointOf(before.repaired.After)) > 0, "promise 1: %s is named again for work before its repair", v.Chip)
	}
	w.require(!w.verdictIDs[v.Id], "promise 4: two verdicts have the id %s", v.Id)
	w.namings[v.Chip], w.verdictIDs[v.Id] = &lastNaming{Verdict: v, before: w.namings[v.Chip]}, true
	err := Rederive(v)
	w.require(err == nil, "promise 4: the verdict on %s cannot be derived again: %v", v.Chip, err)
}

// wasBarred reports whether a chip was named for a step before p, and had not been repaired by p.
func (w *world) wasBarred(chip string, p point) bool {
	for n := w.namings[chip]; n != nil; n = n.before {
		if pointOf(n).compare(p) < 0 && (n.repaired == nil || p.compare(pointOf(n.repaired.After)) <= 0) {
			return true
		}
	}
	return false
}

func (w *world) checkRepaired(r *pb.Repaired) {
	w.require(slices.Contains(w.repairs, r.Verdict), "promise 4: nobody repaired %s", r.Verdict)
	w.require(pointOf(r.After).compare(w.newestCase) >= 0, "promise 1: a case from before a repair could name its chip again")
	for _, n := range w.namings {
		if n.Id == r.Verdict && n.repaired == nil {
			n.repaired = r
			return
		}
	}
	w.require(false, "promise 4: the repair of %s is recorded twice", r.Verdict)
}

// answersFor reports whether a chip has the verdict that its error in a dispute calls for.
func (w *world) answersFor(chip string, d *dispute) bool {
	n := w.namings[chip]
	return n != nil && (n.repaired == nil || pointOf(d.work).compare(pointOf(n.repaired.After)) <= 0)
}

func (w *world) checkCertificate(cert *pb.Certificate, told []*dispute) {
	w.tally["certificate: "+cert.Grade.String()]++
	c := w.checkpoints[pointOf(cert)]
	w.require(c.grade == pb.Grade_pending, "promise 4: the checkpoint at %s is certified twice", pointOf(cert))
	c.grade = cert.Grade
	vouchedFor := c.filesMatch && c.lineage.Grade == pb.Grade_clean
	if cert.Grade == pb.Grade_tainted {
		if vouchedFor {
			w.tally["judge alone tainted a checkpoint"]++
		}
		return
	}
	w.require(vouchedFor, "promise 2: the checkpoint at %s is %s against its own reports", pointOf(cert), cert.Grade)
	w.require(len(c.reports) >= min(3, len(w.hosts)), "promise 2: the checkpoint at %s has too few reports", pointOf(cert))
	for _, d := range c.applied {
		d.known = d.known || slices.Contains(told, d)
		// Only a tally that hid the error gets this far, and then the judge is the last defence.
		w.require(cert.Grade != pb.Grade_clean || !d.corrupts() || !d.known || d.confusing(),
			"promise 2: the checkpoint at %s is clean, but the service knew of the alarm at %s", pointOf(cert), pointOf(d.work))
	}
}

// decidable reports whether a case file has claims by healthy chips on two other hosts than that of the wrong
// claim.
func (w *world) decidable(d *dispute, wrong *pb.Claim) bool {
	healthyReplay := func(c *pb.Claim) bool {
		return !w.chipOf(c.Chip.Name).faulty() && (c.Replay || d.work.Kind == pb.Work_update)
	}
	return !w.framed && !d.confusing() && hostsWith(w.onlyCaseFile(d), wrong.Chip.Host, healthyReplay) >= 2
}

// plainlyHarmless reports whether the evidence that survived shows that training was right.
func (w *world) plainlyHarmless(d *dispute) bool {
	return !d.corrupts() && w.decidable(d, d.claims[0]) &&
		!slices.ContainsFunc(d.claims, func(c *pb.Claim) bool { return c.Fingerprint != right && !w.decidable(d, c) })
}

// checkEnd checks that every verdict and certificate that was due has been issued, now that all agents have
// sent their records.
func (w *world) checkEnd(last *savedState) {
	for _, d := range w.disputes {
		for _, c := range w.onlyCaseFile(d) {
			if c.Fingerprint != right && w.decidable(d, c) {
				w.tally["due: a naming"]++
				w.require(w.answersFor(c.Chip.Name, d), "promise 3: %s was never named for %s", c.Chip.Name, pointOf(d.work))
			}
		}
	}
	quorum := min(3, len(w.hosts))
	halted := w.nodes[0].Halt() != nil
	for _, c := range w.saved {
		due := c.filesMatch && c.lineage.Grade == pb.Grade_clean && w.surviving(c.reports) >= quorum && !halted &&
			!slices.ContainsFunc(c.applied, func(d *dispute) bool { return !w.plainlyHarmless(d) })
		if due && len(c.applied) > 0 {
			w.tally["due: clean after a harmless case"]++
		}
		w.require(!due || c.grade == pb.Grade_clean, "liveness: the checkpoint at %s is %s", pointOf(c.lineage), c.grade)
	}
	// If the job resumed from a checkpoint that was certified ahead of a case, that case must
	// still be heard, and its case file may have been lost.
	unheard := slices.ContainsFunc(last.applied, func(d *dispute) bool { return !w.plainlyHarmless(d) })
	w.require(halted || unheard || last.grade == pb.Grade_clean, "liveness: clean does not move again after a resume")

	for _, h := range w.hosts {
		for _, ev := range h.outbox {
			w.tally["record left held: its peers were lost, or it was garbled"]++
			w.require(w.orphan(ev, quorum), "liveness: a record is held for ever: %v", ev)
		}
	}
	w.checkViews()
}

// orphan reports whether a record waits for others that no longer exist.
func (w *world) orphan(ev *pb.Evidence, quorum int) bool {
	switch d := w.about[ev]; {
	case d == nil:
		r := ev.GetReport()
		return r.Checkpoint != nil && w.surviving(w.checkpoints[pointOf(r.Lineage)].reports) < quorum
	case ev.GetCaseFile() != nil:
		return w.surviving(d.caseFiles[digestOfCaseFile(ev.GetCaseFile())]) < 2
	default:
		return w.budgetLimit < maxBudget && w.onlyCaseFile(d) == nil
	}
}

// checkViews checks that every node gives the answers of one that has only read the ledger.
func (w *world) checkViews() {
	reader := w.newNode()
	for _, e := range w.ledger {
		encoded, err := proto.Marshal(e)
		decoded := &pb.Entry{}
		w.require(err == nil && proto.Unmarshal(encoded, decoded) == nil, "an entry does not survive encoding")
		reader.Apply(decoded)
	}
	w.require(len(reader.Verdicts()) == len(w.verdictIDs), "promise 4: a verdict is missing from the view")
	want := slices.Collect(reader.Checkpoints())
	for _, n := range w.nodes {
		w.catchUp(n, len(w.ledger))
		w.require(slices.EqualFunc(n.Suspicions(), reader.Suspicions(), func(a, b Suspicion) bool { return a.ID == b.ID }),
			"promise 4: two nodes give different suspects from one ledger")
		w.require(slices.EqualFunc(n.Verdicts(), reader.Verdicts(), func(a, b *pb.Verdict) bool { return proto.Equal(a, b) }) &&
			slices.EqualFunc(slices.Collect(n.Checkpoints()), want, func(a, b Checkpoint) bool {
				return proto.Equal(a.Certificate, b.Certificate) && a.Overwritten == b.Overwritten && a.Dispute == b.Dispute
			}), "promise 4: two nodes give different answers from one ledger")
	}
	for offered := range reader.Resumable(pb.Grade_clean) {
		c := w.checkpoints[pointOf(offered)]
		for _, d := range c.applied {
			w.require(!d.corrupts() || d.confusing() || w.onlyCaseFile(d) == nil || !w.heardWrong(d),
				"promise 2: %s is offered for resuming, but comes after the corruption at %s", pointOf(offered), pointOf(d.work))
		}
		for _, later := range w.saved[slices.Index(w.saved, c)+1:] {
			w.require(later.path != c.path || later.lineage.State == c.lineage.State || w.surviving(later.reports) == 0,
				"promise 2: %s is offered for resuming, but was overwritten", pointOf(offered))
		}
	}
}

func (w *world) heardWrong(d *dispute) bool {
	return slices.ContainsFunc(w.onlyCaseFile(d), func(c *pb.Claim) bool { return !c.Replay && c.Result != right })
}
