package judge

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// right is the fingerprint of correct work, and alike the one that several faulty chips may share.
const right, alike = "right", "alike"

// job models the workers. They pick witnesses far more carelessly than the library does: any number, on any
// host, named or not. The judge must be right all the same.
type job struct {
	hosts []*host
	chips []*chip // by rank
	// selfCheck is false in a job that replays everything instead.
	selfCheck bool
	onError   string
	// hideChance is how often a damaged tally lets a wrong step through as if it were sound.
	hideChance  float64
	crashChance float64
	healthyNow  bool

	attempts uint32
	state    state
	unheard  []*dispute
}

type host struct {
	name   string
	chips  []*chip
	outbox []*pb.Evidence
}

type chip struct {
	*pb.Chip
	host *host
	// How often it errs in training and in replays, and how often an error is the common one.
	trainChance, replayChance, alikeChance float64
}

func (c *chip) faulty() bool { return c.trainChance+c.replayChance > 0 }

// state is the job's lineage as the workers see it, and the disputes that are truly behind it.
type state struct {
	lineage *pb.Lineage
	applied []*dispute
}

func (w *world) buildJob() {
	for h := range 2 + w.IntN(6) {
		host := &host{name: fmt.Sprintf("h%d", h)}
		for i := range 1 + w.IntN(2) {
			name := fmt.Sprintf("h%dw%d", h, i)
			host.chips = append(host.chips, &chip{Chip: &pb.Chip{Host: host.name, Name: name, Serial: "sn-" + name}, host: host})
		}
		w.hosts, w.chips = append(w.hosts, host), append(w.chips, host.chips...)
	}
	faulty := some(w, w.IntN(4), w.chips)
	if w.chance(0.2) {
		faulty = pick(w, w.hosts...).chips
	}
	alikeChance := pick(w, 0, 0, 0.5, 1)
	for _, c := range faulty {
		c.trainChance, c.replayChance, c.alikeChance = pick(w, 0, 0.1, 0.3, 1), pick(w, 0.05, 0.3, 1), alikeChance
	}
	w.selfCheck, w.onError = w.chance(0.5), pick(w, "stop", "continue", "repair")
	if w.chance(0.25) {
		// The hardest job to judge: a batch of chips with one defect, and no check that shows it.
		w.selfCheck = false
		for _, c := range some(w, 2+w.IntN(2), w.chips) {
			c.replayChance, c.alikeChance = 0.9, 1
		}
	}
	w.hideChance, w.crashChance = pick(w, 0, 0, 0.5), pick(w, 0, 0.02, 0.1)
}

// restart begins a new attempt from a checkpoint, or from the start, with the ranks moved.
func (w *world) restart(from *savedState) {
	w.state = state{lineage: &pb.Lineage{State: "start", Grade: pb.Grade_clean}}
	if from != nil {
		w.state = state{proto.CloneOf(from.lineage), slices.Clone(from.applied)}
	}
	w.chips = some(w, len(w.chips), w.chips)
	w.beginAttempt()
}

func (w *world) beginAttempt() {
	l := w.state.lineage
	if l.Attempt > 0 {
		l.Ancestors = append(l.Ancestors, &pb.Point{Attempt: l.Attempt, Step: l.Step})
	}
	w.attempts++
	l.Attempt = w.attempts
	w.logf("attempt %d begins after step %d", l.Attempt, l.Step)
}

func (w *world) trainStep() {
	l := w.state.lineage
	for _, d := range w.unheard {
		if !w.healthyNow && w.chance(0.5) {
			w.tally["job: case reopened"]++
			w.runInquest(d, []*pb.Claim{d.claims[0]})
		}
	}
	w.unheard = nil

	var disputes []*dispute
	for rank, c := range w.chips {
		d := w.work(rank, c)
		if d == nil {
			continue
		}
		if !w.runInquest(d, slices.Clone(d.claims)) {
			w.tally["job: died in an inquest"]++
			w.unheard = append(w.unheard, d)
			w.beginAttempt()
			return
		}
		disputes = append(disputes, d)
	}
	wrong := slices.ContainsFunc(disputes, (*dispute).corrupts)
	switch {
	case !wrong || w.chance(w.hideChance):
	case w.onError == "stop":
		w.save()
		w.restart(w.recommended(pick(w, w.nodes...)))
		return
	case w.onError == "repair":
		w.beginAttempt()
		disputes = nil
	case l.Grade != pb.Grade_tainted:
		l.Grade, l.FirstBad = pb.Grade_tainted, &pb.Point{Attempt: l.Attempt, Step: l.Step + 1}
	}
	w.state.applied = append(w.state.applied, disputes...)
	l.Step++
	l.State = fmt.Sprintf("state-%d-%d", l.Attempt, l.Step)
	if w.chance(0.3) {
		w.save()
	} else if w.chance(0.3) {
		w.report(nil)
	}
}

// work has a chip do its part of the step, and returns the dispute if there is one.
func (w *world) work(rank int, c *chip) *dispute {
	if w.healthyNow || !c.faulty() {
		return nil
	}
	l := w.state.lineage
	work := &pb.Work{Attempt: l.Attempt, Step: l.Step + 1, Kind: pb.Work_gradient, Rank: uint32(rank), Inputs: l.State}
	if w.chance(0.2) {
		work.Kind = pb.Work_update
	}
	d := &dispute{work: work, caseFiles: map[digest][]*pb.Evidence{}}
	switch {
	case w.chance(c.trainChance):
		w.claim(d, c, false, 1)
	case w.selfCheck && w.chance(0.2): // only its checker erred
		w.claim(d, c, false, 0).Checks = pb.Claim_failed
	case w.selfCheck && work.Kind == pb.Work_gradient && w.chance(0.1): // only its fingerprint is wrong
		w.claim(d, c, false, 0).Fingerprint = fmt.Sprintf("misreported-%d", w.Uint32())
	case work.Kind == pb.Work_gradient && w.chance(c.replayChance): // it audits another chip, and errs
		audited := pick(w, w.chips...)
		if audited.host == c.host {
			return nil
		}
		w.claim(d, audited, false, 0)
		w.claim(d, c, true, 1)
	default:
		return nil
	}
	w.disputes = append(w.disputes, d)
	for _, claim := range d.claims {
		if claim.Replay || claim.Checks == pb.Claim_failed {
			w.spoolClaim(d, claim)
		}
	}
	return d
}

func (w *world) claim(d *dispute, c *chip, replay bool, errChance float64) *pb.Claim {
	claim := &pb.Claim{Work: d.work, Chip: c.Chip, Replay: replay, Fingerprint: right}
	if w.selfCheck {
		claim.Checks = pb.Claim_passed
	}
	if w.chance(errChance) {
		claim.Fingerprint = fmt.Sprintf("wrong-%d", w.Uint32())
		if w.chance(c.alikeChance) {
			claim.Fingerprint = alike
		}
		if w.selfCheck && w.chance(0.98) {
			claim.Checks = pb.Claim_failed
		}
		w.checksMissed = w.checksMissed || claim.Checks == pb.Claim_passed
	}
	claim.Result = claim.Fingerprint
	d.claims = append(d.claims, claim)
	return claim
}

// runInquest has random witnesses replay a dispute's work and hosts spool its case file. It reports whether
// the job lived through that.
func (w *world) runInquest(d *dispute, claims []*pb.Claim) bool {
	replay := d.work.Kind != pb.Work_update
	for _, c := range some(w, pick(w, 1, 2, 3, 4, 4, 6, 6), w.chips) {
		if w.stepService(); w.chance(w.crashChance) {
			return false
		}
		if !replay && c.Chip == claims[0].Chip {
			continue
		}
		claim := w.claim(d, c, replay, c.replayChance)
		if replay || claim.Checks == pb.Claim_failed {
			w.spoolClaim(d, claim)
		}
		if !replay || w.chance(0.97) { // or else it stalled, and the others went on without it
			claims = append(claims, claim)
		}
	}
	for _, h := range some(w, 5, w.hosts) {
		if w.stepService(); w.chance(w.crashChance) {
			return false
		}
		caseFile := &pb.CaseFile{Work: d.work, Claims: some(w, len(claims), claims)}
		if h.chips[0].faulty() && w.chance(0.3) { // it damages what it relays
			caseFile.Claims[0] = proto.CloneOf(caseFile.Claims[0])
			caseFile.Claims[0].Fingerprint = fmt.Sprintf("garbled-%d", w.Uint32())
		}
		ev := w.spool(h.chips[0], &pb.Evidence{Body: &pb.Evidence_CaseFile{CaseFile: caseFile}})
		key := digestOfCaseFile(caseFile)
		d.caseFiles[key], w.about[ev] = append(d.caseFiles[key], ev), d
	}
	return true
}

func (w *world) spoolClaim(d *dispute, claim *pb.Claim) {
	w.about[w.spool(w.chipOf(claim.Chip.Name), &pb.Evidence{Body: &pb.Evidence_Claim{Claim: claim}})] = d
}

func (w *world) spool(c *chip, ev *pb.Evidence) *pb.Evidence {
	ev.Run, ev.Sender = "run", c.Chip
	c.host.outbox = append(c.host.outbox, ev)
	w.everSpooled = append(w.everSpooled, ev)
	w.logf("spooled %v", ev)
	return ev
}

func (w *world) chipOf(name string) *chip {
	return w.chips[slices.IndexFunc(w.chips, func(c *chip) bool { return c.Name == name })]
}

func (w *world) save() *savedState {
	l := w.state.lineage
	if old := w.checkpoints[pointOf(l)]; old != nil {
		return old
	}
	c := &savedState{state: state{proto.CloneOf(l), slices.Clone(w.state.applied)}, filesMatch: w.healthyNow || w.chance(0.95)}
	// The path leaves out the attempt, so a rollback overwrites checkpoints.
	c.path = fmt.Sprintf("/run/step-%d", l.Step)
	file := &pb.File{Name: "shard", Digest: l.State, WriterHost: "h0", ReaderHost: "h1", Matches: c.filesMatch}
	c.reports = w.report(&pb.Checkpoint{Path: c.path, Files: []*pb.File{file}})
	w.checkpoints[pointOf(l)], w.saved = c, append(w.saved, c)
	return c
}

func (w *world) report(saved *pb.Checkpoint) (sent []*pb.Evidence) {
	chips := uint32(len(w.chips))
	r := &pb.Report{Lineage: proto.CloneOf(w.state.lineage), Hosts: uint32(len(w.hosts)), Chips: chips, ChipsCounted: chips, Checkpoint: saved}
	for _, h := range w.hosts {
		if w.healthyNow || !w.chance(w.crashChance) {
			sent = append(sent, w.spool(h.chips[0], &pb.Evidence{Body: &pb.Evidence_Report{Report: r}}))
		}
	}
	return sent
}

func (w *world) disturbJob() {
	switch {
	case w.chance(w.crashChance):
		w.tally["job: host lost with its spool"]++
		h := pick(w, w.hosts...)
		for _, ev := range h.outbox {
			w.lost[ev] = true
		}
		w.logf("%s loses %d records", h.name, len(h.outbox))
		h.outbox = nil
		w.beginAttempt()
	case len(w.saved) > 0 && w.chance(0.05):
		w.tally["job: rolled back to any checkpoint"]++
		w.restart(pick(w, w.saved...))
	}
}
