package judge

import (
	"fmt"
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	// maxUnheardClaims is how many claims a case takes one by one. The rest come with its case file.
	maxUnheardClaims = 128
	maxSummaryCases  = 64

	reasonErratic = "the job is not deterministic, so replays prove nothing"
)

func (j *Judge) claimSettled(claim *pb.Claim) bool {
	key := keyOfWork(claim.Work)
	if agreed, over := j.docket.over.get(key); over {
		// A case file is no excuse for a training result that it left out.
		return agreed == "" || claim.Replay || claim.Fingerprint == agreed
	}
	c := j.docket.cases[key]
	if c == nil {
		return j.docket.needless(key)
	}
	same := func(other *pb.Claim) bool { return keyOfClaim(other) == keyOfClaim(claim) }
	return len(c.Unheard) >= maxUnheardClaims || slices.ContainsFunc(c.Heard, same) || slices.ContainsFunc(c.Unheard, same)
}

func (j *Judge) caseFileSettled(h *pb.CaseFile) bool {
	key := keyOfWork(h.Work)
	if agreed, over := j.docket.over.get(key); over {
		return agreed == "" || !contradicts(h, agreed)
	}
	c := j.docket.cases[key]
	// A verdict may put a needless case on record after some copies of its case file were let go.
	needless := j.docket.swamped(key.point) && (c == nil || c.Outcome == pb.Case_convicted)
	if len(c.GetClosedBy()) == 0 && !needless {
		return false
	}
	// The ledger must get as far as a named chip's error before its evidence goes. Or a node that
	// took over could find the other copies, and hold them against the chip after its repair.
	if key.compare(j.recordedUpTo) > 0 && slices.ContainsFunc(chipsIn(h.Claims, h.Links), func(c *pb.Chip) bool { return j.named[keyOfChip(c)] != nil }) {
		return false
	}
	// The work is spoiled whatever this case file says, so it matters only if it would name someone.
	ifClosed := merge(c, &pb.Case{Work: h.Work, Heard: h.Claims, Links: h.Links})
	return len(ifClosed.Heard) > 2*maxCaseFileClaims || len(j.try(ifClosed)) == 0
}

// try sets a case's outcome. It returns the verdicts, and the halt, that the ledger still lacks.
func (j *Judge) try(c *pb.Case) (findings []*pb.Entry) {
	if c.Work.Kind == pb.Work_message {
		return j.tryLink(c)
	}
	b := newBench(c)
	namedNow := map[chipKey]bool{}
	barred := func(chip *pb.Chip) bool { return j.barred(chip) || namedNow[keyOfChip(chip)] }
	// Where results vary by themselves, two replays can agree by chance.
	erratic := c.Work.Attempt <= j.facts.GetNotDeterministicAttempt()
	halted := j.halts.standing != nil
	for i, claim := range b.claims {
		witnesses := b.convict(i, barred)
		if witnesses == nil || erratic && sound(claim) {
			continue
		}
		if spoils(claim, witnesses) {
			c.Outcome, c.Reason = pb.Case_convicted, ""
		}
		if !halted && checksMissed(claim, witnesses) && !j.halts.answered(claim) {
			halted = true
			findings = append(findings, &pb.Entry{Body: &pb.Entry_Halt{Halt: &pb.Halt{
				Reason: fmt.Sprintf("the self-check passed a wrong result of %s at %s", claim.Chip.Name, pointOf(c.Work)),
				Claims: append([]*pb.Claim{claim}, witnesses...),
			}}})
		}
		if follows, ok := j.mayName(claim); ok && !namedNow[keyOfChip(claim.Chip)] {
			namedNow[keyOfChip(claim.Chip)] = true
			v := newVerdict(j.run, follows, claim, witnesses, b.claims, c.ClosedBy)
			findings = append(findings, &pb.Entry{Body: &pb.Entry_Verdict{Verdict: v}})
		}
	}
	// Once spoiled, always spoiled: a certificate may have said so.
	if len(c.ClosedBy) > 0 && (c.Outcome == pb.Case_open || c.Outcome == pb.Case_harmless) {
		if agreed, ok := b.acquit(); ok {
			c.Outcome, c.Agreed = pb.Case_harmless, agreed
		} else if erratic {
			c.Outcome, c.Reason = pb.Case_unresolved, reasonErratic
		} else {
			c.Outcome, c.Reason = pb.Case_unresolved, b.doubt()
		}
	}
	return findings
}

// review returns the entries that follow from a bundle now, and its case if that is for a summary.
func (j *Judge) review(b *bundle, hasCredit bool) (entries []*pb.Entry, summary *pb.Case) {
	key := keyOfWork(b.work)
	old := j.docket.cases[key]
	hostsToClose := 2
	if !j.Confirmed() && j.Progress().Hosts == 1 && !b.spansHosts() {
		hostsToClose = 1
	}
	news, note := b.admit(hostsToClose)
	agreed, _ := j.docket.over.get(key)
	if agreed != "" {
		if len(news.Unheard)+len(news.ClosedBy) == 0 && !b.outvotes(agreed) {
			// One host's copy of the case file may have been damaged in relay. It waits for a second.
			return nil, nil
		}
		// Two case files disagree. That spoils the work, but the second cannot outvote the first one's witnesses.
		news = &pb.Case{Work: news.Work, Unheard: slices.Concat(news.Unheard, news.Heard)}
	}
	c := merge(old, news)
	if agreed != "" {
		c.Outcome, c.Reason = pb.Case_unresolved, "a different result came to light after the hearing"
	}
	entries = j.try(c)
	if c.Outcome == pb.Case_unresolved && len(old.GetClosedBy()) == 0 && note != "" {
		c.Reason += " (the workers say: " + note + ")"
	}
	contested := c.Outcome == pb.Case_open && !j.docket.alarmed[key] && b.contested()
	switch {
	case old == nil && (!hasCredit || j.docket.needless(key)) && agreed == "" && len(entries) == 0:
		if len(c.ClosedBy) > 0 {
			summary = &pb.Case{Work: c.Work, Outcome: c.Outcome, Agreed: c.Agreed, ClosedBy: c.ClosedBy}
		}
	case old == nil || agreed != "" || contested || len(news.Unheard) > 0 || len(news.ClosedBy) > 0:
		// The case goes last, because it settles the records from which the findings follow.
		news = merge(nil, news)
		news.Outcome, news.Agreed, news.Reason, news.Contested = c.Outcome, c.Agreed, c.Reason, contested
		entries = append(entries, &pb.Entry{Body: &pb.Entry_Case{Case: news}})
	}
	return entries, summary
}

func (j *Judge) proposeCases(p *proposal) {
	var summary []*pb.Case
	var stillDue []*bundle
	var named []*pb.Verdict
	credit, enough := j.docket.credit, false
	// A chip is named once, and the verdict tells the operator since when it has been faulty. So the
	// earliest work is judged first, in whatever order the evidence arrived.
	slices.SortStableFunc(j.inbox.due, func(a, b *bundle) int { return pointOf(a.work).compare(pointOf(b.work)) })
	for _, b := range j.inbox.due {
		// A verdict bars a witness, so cases that its chip has a part in wait until it is recorded.
		if enough || p.full() || len(summary) == maxSummaryCases || len(named) > 0 && j.involves(b, named) {
			stillDue = append(stillDue, b)
			continue
		}
		var entries []*pb.Entry
		if b.summary == nil {
			if j.inbox.release(b, j.recorded); len(b.records) > 0 {
				entries, b.summary = j.review(b, credit > 0)
			}
		}
		if b.due = len(entries) > 0 || b.summary != nil; b.due {
			stillDue = append(stillDue, b)
		}
		if b.summary != nil {
			summary = append(summary, b.summary)
		}
		if len(entries) > 0 && j.docket.cases[keyOfWork(b.work)] == nil {
			credit--
		}
		for _, e := range entries {
			p.add(e)
			if enough = enough || e.GetHalt() != nil; e.GetVerdict() != nil {
				named = append(named, e.GetVerdict())
			}
		}
		// In a flood an outcome can make other cases needless, so they wait, unless they are already.
		flooded := credit <= 0 || b.work.Attempt <= j.docket.floodedAttempt
		enough = enough || len(entries) > 0 && flooded && !j.docket.swamped(pointOf(b.work))
	}
	j.inbox.due = stillDue

	// A summary waits until it is full or its window has ended, so a flood costs few entries.
	reported := func(c *pb.Case) bool { return pointOf(c.Work).compare(j.Progress().point()) <= 0 }
	if len(summary) == maxSummaryCases || slices.ContainsFunc(summary, reported) ||
		len(summary) > 0 && j.inbox.weight > maxHeldWeight {
		p.add(&pb.Entry{Body: &pb.Entry_Summary{Summary: &pb.Summary{Cases: summary}}})
	}
}

// involves reports whether any of the verdicts is against a chip that has a part in the bundle's case.
func (j *Judge) involves(b *bundle, verdicts []*pb.Verdict) bool {
	named := func(c *pb.Chip) bool {
		return slices.ContainsFunc(verdicts, func(v *pb.Verdict) bool {
			return keyOfChip(c) == chipKey{v.Host, v.Chip, v.Serial} || v.Serial != "" && v.Serial == c.Serial
		})
	}
	c := j.docket.cases[keyOfWork(b.work)]
	return slices.ContainsFunc(chipsIn(slices.Concat(c.GetHeard(), c.GetUnheard()), c.GetLinks()), named) ||
		slices.ContainsFunc(b.records, func(r record) bool {
			h := r.GetCaseFile()
			return r.GetClaim() != nil && named(r.GetClaim().Chip) || slices.ContainsFunc(chipsIn(h.GetClaims(), h.GetLinks()), named)
		})
}

func chipsIn(claims []*pb.Claim, links []*pb.Link) []*pb.Chip {
	chips := endsOf(links)
	for _, c := range claims {
		chips = append(chips, c.Chip)
	}
	return chips
}

// proposeGivingUp makes room in a full inbox. Whatever goes is still with its agents, and comes
// again. But to forget an alarm would be to pass its step, so unless that is spoiled already, the
// oldest cases are recorded as unresolved.
func (j *Judge) proposeGivingUp(p *proposal) {
	j.inbox.thin(func(b *bundle) bool {
		_, spoiled := j.docket.spoiledBy(pointOf(b.work))
		return spoiled
	})
	if j.inbox.weight <= maxHeldWeight {
		return
	}
	oldest := j.inbox.oldestFirst()
	summary := &pb.Summary{}
	for _, b := range oldest[:min(len(oldest), maxSummaryCases)] {
		summary.Cases = append(summary.Cases, &pb.Case{Work: b.work, Outcome: pb.Case_unresolved})
	}
	p.add(&pb.Entry{Body: &pb.Entry_Summary{Summary: summary}})
}

// spansHosts reports whether more than one host appears in the bundle.
func (b *bundle) spansHosts() bool {
	host := b.records[0].Sender.Host
	foreign := func(c *pb.Chip) bool { return c.Host != host }
	return slices.ContainsFunc(b.records, func(r record) bool {
		return r.Sender.Host != host || slices.ContainsFunc(chipsIn(r.GetCaseFile().GetClaims(), r.GetCaseFile().GetLinks()), foreign)
	})
}

// firstOpenSteps returns each attempt's first step that has a case with no outcome in the ledger.
func (j *Judge) firstOpenSteps() map[uint32]uint32 {
	first := map[uint32]uint32{}
	note := func(p point) {
		if step, ok := first[p.attempt]; !ok || p.step < step {
			first[p.attempt] = p.step
		}
	}
	for key, c := range j.docket.cases {
		if c.Outcome == pb.Case_open {
			note(key.point)
		}
	}
	for key := range j.inbox.byWork {
		if !j.docket.isOver(key) {
			note(key.point)
		}
	}
	return first
}
