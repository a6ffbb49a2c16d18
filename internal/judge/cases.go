package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	// maxUnheardClaims is how many claims a case accepts one at a time. Any others arrive with its case file.
	maxUnheardClaims = 128
	// maxSummaryCases is how many outcomes go into one Summary entry.
	maxSummaryCases = 64

	reasonNotDeterministic = "the job is not deterministic, so replays prove nothing"
)

// claimSettled reports whether a single claim would tell the ledger nothing new.
func (j *Judge) claimSettled(claim *pb.Claim) bool {
	key := keyOfWork(claim.Work)
	if agreed, finished := j.cases.finished[key]; finished {
		// Even a finished case must take a training result that differs from the one it found harmless,
		// because the case file may have left that result out.
		return agreed == "" || claim.Replay || claim.Fingerprint == agreed
	}
	c := j.cases.byWork[key]
	if c == nil {
		return j.cases.skippable(key)
	}
	same := func(other *pb.Claim) bool { return keyOfClaim(other) == keyOfClaim(claim) }
	return len(c.Unheard) >= maxUnheardClaims || slices.ContainsFunc(c.Heard, same) || slices.ContainsFunc(c.Unheard, same)
}

// caseFileSettled reports whether a case file would tell the ledger nothing new.
func (j *Judge) caseFileSettled(file *pb.CaseFile, writtenS float64) bool {
	key := keyOfWork(file.Work)
	if agreed, finished := j.cases.finished[key]; finished {
		return agreed == "" || !contradicts(file, agreed)
	}
	c := j.cases.byWork[key]
	// A case that was being skipped (see caseIndex.skippable) is recorded after all if it leads to a verdict.
	// By then agents may have deleted other copies of its case file, so this copy must not wait for a second.
	skippable := j.cases.floodedAndSpoiled(key.point) && (c == nil || c.Outcome == pb.Case_convicted)
	if len(c.GetClosedBy()) == 0 && !skippable {
		return false
	}
	// Keep the evidence of a named chip's error until the ledger has reached that step. Otherwise a node that
	// takes over could receive the remaining copies after the chip's repair, mistake them for a new error,
	// and name the chip again.
	if key.compare(j.recordedUpTo) > 0 && slices.ContainsFunc(chipsIn(file.Claims, file.Links), func(c *pb.Chip) bool { return j.named[keyOfChip(c)] != nil }) {
		return false
	}
	// The work is spoiled whatever this case file says, so it matters only if it would name someone, or
	// outrank the budget.
	ifClosed := merge(c, &pb.Case{Work: file.Work, Heard: file.Claims, Links: file.Links, NotDeterministic: file.NotDeterministic})
	if len(ifClosed.ClosedBy) == 0 {
		ifClosed.ClosedBy, ifClosed.Suspects, ifClosed.BlamesScript = []string{"two hosts"}, file.Suspects, file.BlamesScript
	}
	return len(ifClosed.Heard) > 2*maxCaseFileClaims || len(j.decide(ifClosed, writtenS)) == 0 && !j.outranksBudget(ifClosed)
}

// outranksBudget reports whether a decided case is recorded in full even in a flood, as an operator must see it.
func (j *Judge) outranksBudget(c *pb.Case) bool { return j.isNewSuspect(c) || j.cases.isNewStop(c) }

// decide applies the voting rules to a case and sets its outcome. It returns the verdicts and the halt that
// follow from the case and are not yet in the ledger. writtenS is the time of its newest evidence, or 0.
func (j *Judge) decide(c *pb.Case, writtenS float64) (findings []*pb.Entry) {
	if c.Work.Kind == pb.Work_message {
		j.decideLink(c)
		return nil
	}
	votes := newVote(c)
	namedNow := map[chipKey]bool{}
	disqualified := func(w *pb.Claim) bool { return j.disqualified(w, writtenS) || namedNow[keyOfChip(w.Chip)] }
	// In a job that is not deterministic two replays can agree by chance, so only a chip whose own checks
	// failed can be named.
	notDeterministic := c.NotDeterministic || c.Work.Attempt <= j.facts.GetNotDeterministicAttempt()
	halted := false
	for i, claim := range votes.claims {
		witnesses := votes.convict(i, disqualified)
		if witnesses == nil || notDeterministic && sound(claim) {
			continue
		}
		if spoils(claim, witnesses) {
			c.Outcome, c.Reason = pb.Case_convicted, ""
		}
		if !halted && checksMissed(claim, witnesses) && !j.halts.covers(claim) {
			halted = true
			findings = append(findings, &pb.Entry{Body: &pb.Entry_Halt{Halt: &pb.Halt{
				Reason: fmt.Sprintf("the self-check passed a wrong result of %s at %s", claim.Chip.Name, pointOf(c.Work)),
				Claims: append([]*pb.Claim{claim}, witnesses...),
			}}})
		}
		if follows, ok := j.mayName(claim); ok && !namedNow[keyOfChip(claim.Chip)] {
			namedNow[keyOfChip(claim.Chip)] = true
			v := newVerdict(j.run, follows, claim, witnesses, votes.claims, c.ClosedBy)
			findings = append(findings, &pb.Entry{Body: &pb.Entry_Verdict{Verdict: v}})
		}
	}
	// A convicted or unresolved case never becomes harmless, because a certificate may already rely on that
	// outcome.
	if len(c.ClosedBy) > 0 && (c.Outcome == pb.Case_open || c.Outcome == pb.Case_harmless) {
		if agreed, ok := votes.acquit(); ok {
			c.Outcome, c.Agreed = pb.Case_harmless, agreed
		} else if notDeterministic {
			c.Outcome, c.Reason = pb.Case_unresolved, reasonNotDeterministic
		} else {
			c.Outcome, c.Reason = pb.Case_unresolved, votes.whyUnresolved()
		}
	}
	if c.Outcome == pb.Case_unresolved && !notDeterministic {
		if pair := votes.unresolvedMiss(disqualified); pair != nil && !j.halts.covers(pair[0]) {
			findings = append(findings, &pb.Entry{Body: &pb.Entry_Halt{Halt: &pb.Halt{
				Reason: fmt.Sprintf("the self-check passed different results of %s and %s at %s", pair[0].Chip.Name, pair[1].Chip.Name, pointOf(c.Work)),
				Claims: pair,
			}}})
		}
	}
	return findings
}

// review adds the held records of a bundle to their case, and returns the entries to append. If the case is
// not to be recorded with its claims, it returns the bare outcome for a Summary entry instead. hasBudget says
// whether the run may record another case in full.
func (j *Judge) review(b *bundle, hasBudget bool) (entries []*pb.Entry, summary *pb.Case) {
	key := keyOfWork(b.work)
	old := j.cases.byWork[key]
	hostsToClose := 2
	if !j.Confirmed() && j.Progress().Hosts == 1 && !b.spansHosts() {
		hostsToClose = 1
	}
	update, note := b.admit(hostsToClose)
	agreed := j.cases.finished[key]
	if agreed != "" {
		if len(update.Unheard)+len(update.ClosedBy) == 0 && !b.outvotes(agreed) {
			// A single differing copy of the case file may have been damaged on its way to that host. Wait
			// for a second copy before overturning a harmless outcome.
			return nil, nil
		}
		// The new evidence contradicts a harmless outcome. That spoils the work, but it must not outvote the
		// first case file's witnesses, so its claims are added as unheard.
		update = &pb.Case{Work: update.Work, Unheard: slices.Concat(update.Unheard, update.Heard)}
	}
	c := merge(old, update)
	if agreed != "" {
		c.Outcome, c.Reason = pb.Case_unresolved, "a different result came to light after the hearing"
	}
	entries = j.decide(c, slices.MaxFunc(b.records, byTimeWritten).WrittenS)
	if c.Outcome == pb.Case_unresolved && len(old.GetClosedBy()) == 0 && note != "" {
		c.Reason += " (the workers say: " + note + ")"
	}
	contested := c.Outcome == pb.Case_open && !j.cases.alarmed[key] && inTraining(key.kind) && b.contested()
	// An alarm about a step that the ledger already builds on holds checkpoints back, but only once it is recorded.
	lateAlarm := c.Outcome == pb.Case_open && inTraining(key.kind) && (contested || slices.ContainsFunc(c.Unheard, isAlarm)) &&
		!j.cases.skippable(key) && j.history.mayHave(key.point) && !j.cases.isParked(key)
	switch {
	case old == nil && lateAlarm && j.cases.open >= crowdedAt && len(entries) == 0:
		entries = append(entries, &pb.Entry{Body: &pb.Entry_Summary{Summary: &pb.Summary{Cases: []*pb.Case{{Work: c.Work}}}}})
	case old == nil && (!hasBudget || j.cases.skippable(key)) && agreed == "" && len(entries) == 0 && !lateAlarm && !j.outranksBudget(c):
		if len(c.ClosedBy) > 0 {
			summary = &pb.Case{Work: c.Work, Outcome: c.Outcome, Agreed: c.Agreed, ClosedBy: c.ClosedBy}
		}
	case old == nil || agreed != "" || contested || len(update.Unheard) > 0 || len(update.ClosedBy) > 0:
		// The Case entry goes last, because it lets agents delete the records. If only a prefix of the
		// entries is appended, the verdicts can then still be derived again.
		update.Suspects = c.Suspects
		update = merge(nil, update)
		update.Outcome, update.Agreed, update.Reason, update.Contested = c.Outcome, c.Agreed, c.Reason, contested
		entries = append(entries, &pb.Entry{Body: &pb.Entry_Case{Case: update}})
	}
	for _, e := range entries {
		e.WrittenS = slices.MinFunc(b.records, byTimeWritten).WrittenS
	}
	return entries, summary
}

func byTimeWritten(a, b record) int { return cmp.Compare(a.WrittenS, b.WrittenS) }

// proposeCases reviews the bundles that have changed, and proposes their verdicts, cases and summary.
func (j *Judge) proposeCases(p *proposal) {
	var summary []*pb.Case
	var stillDue []*bundle
	var named []*pb.Verdict
	var writtenS float64
	budget, enough := j.cases.budget, false
	// A chip is named once, and the verdict tells the operator since when it has been faulty. So the
	// earliest work is judged first, in whatever order the evidence arrived.
	slices.SortStableFunc(j.inbox.due, func(a, b *bundle) int { return pointOf(a.work).compare(pointOf(b.work)) })
	for _, b := range j.inbox.due {
		// A verdict disqualifies its chip as a witness, so other cases that involve the chip wait until the
		// verdict is recorded.
		if enough || p.full() || len(summary) == maxSummaryCases || len(named) > 0 && j.involves(b, named) {
			stillDue = append(stillDue, b)
			continue
		}
		var entries []*pb.Entry
		if b.summary == nil {
			if j.inbox.release(b, j.recorded); len(b.records) > 0 {
				entries, b.summary = j.review(b, budget > 0)
			}
		}
		if b.due = len(entries) > 0 || b.summary != nil; b.due {
			stillDue = append(stillDue, b)
		}
		if b.summary != nil {
			summary, writtenS = append(summary, b.summary), cmp.Or(writtenS, b.records[0].WrittenS)
		}
		if len(entries) > 0 && j.cases.byWork[keyOfWork(b.work)] == nil {
			budget--
		}
		for _, e := range entries {
			p.add(e)
			if enough = enough || e.GetHalt() != nil; e.GetVerdict() != nil {
				named = append(named, e.GetVerdict())
			}
		}
		// During a flood of cases, one outcome can make the others skippable. Stop here and let it be
		// recorded first, unless this step's cases are skippable already.
		flooded := budget <= 0 || b.work.Attempt <= j.cases.floodedAttempt
		enough = enough || len(entries) > 0 && flooded && !j.cases.floodedAndSpoiled(pointOf(b.work))
	}
	j.inbox.due = stillDue

	// A summary waits until it is full or its window has ended, so a flood costs few entries.
	reported := func(c *pb.Case) bool { return pointOf(c.Work).compare(j.Progress().point()) <= 0 }
	if len(summary) == maxSummaryCases || slices.ContainsFunc(summary, reported) ||
		len(summary) > 0 && j.inbox.weight > maxHeldWeight {
		p.add(&pb.Entry{Body: &pb.Entry_Summary{Summary: &pb.Summary{Cases: summary}}, WrittenS: writtenS})
	}
}

// involves reports whether any of the verdicts is against a chip that has a part in the bundle's case.
func (j *Judge) involves(b *bundle, verdicts []*pb.Verdict) bool {
	named := func(c *pb.Chip) bool {
		return slices.ContainsFunc(verdicts, func(v *pb.Verdict) bool {
			return keyOfChip(c) == chipKey{v.Host, v.Chip, v.Serial} || v.Serial != "" && v.Serial == c.Serial
		})
	}
	c := j.cases.byWork[keyOfWork(b.work)]
	return slices.ContainsFunc(chipsIn(slices.Concat(c.GetHeard(), c.GetUnheard()), c.GetLinks()), named) ||
		slices.ContainsFunc(b.records, func(r record) bool {
			file := r.GetCaseFile()
			return r.GetClaim() != nil && named(r.GetClaim().Chip) || slices.ContainsFunc(chipsIn(file.GetClaims(), file.GetLinks()), named)
		})
}

// chipsIn lists the chips that made the claims or are at either end of the links.
func chipsIn(claims []*pb.Claim, links []*pb.Link) []*pb.Chip {
	chips := endsOf(links)
	for _, c := range claims {
		chips = append(chips, c.Chip)
	}
	return chips
}

// proposeEvictions makes room when the inbox is over its limit.
//
// A bundle is simply dropped if its step is spoiled or held back already, or if it looks harmless: its agents still have
// the records, and will send them again. Forgetting any other could let a checkpoint be certified past an alarm, so
// the oldest of those are parked. One that contradicts a finished case is recorded as unresolved.
func (j *Judge) proposeEvictions(p *proposal) {
	j.inbox.shed(func(b *bundle) bool {
		_, spoiled := j.cases.spoiledBy(pointOf(b.work))
		return spoiled || !inTraining(b.work.Kind) || j.cases.alarmed[keyOfWork(b.work)] || b.looksHarmless()
	})
	if j.inbox.weight <= maxHeldWeight {
		return
	}
	oldest := j.inbox.oldestFirst()
	summary := &pb.Summary{}
	for _, b := range oldest[:min(len(oldest), maxSummaryCases)] {
		c := &pb.Case{Work: b.work}
		if summary.Cases = append(summary.Cases, c); j.cases.isFinished(keyOfWork(b.work)) {
			c.Outcome = pb.Case_unresolved
		}
	}
	p.add(&pb.Entry{Body: &pb.Entry_Summary{Summary: summary}})
}

// looksHarmless reports whether nothing in a bundle says that training went wrong: each host that claims to have done
// the work has also sent a case file, and all of those find it harmless.
func (b *bundle) looksHarmless() bool {
	return !b.contested() && !slices.ContainsFunc(b.records, func(r record) bool {
		answers := func(other record) bool { return other.GetCaseFile() != nil && other.Sender.Host == r.Sender.Host }
		return r.GetClaim() != nil && !r.GetClaim().Replay && !slices.ContainsFunc(b.records, answers)
	})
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
	first := maps.Clone(j.cases.openAlarms)
	note := func(key workKey) {
		if step, ok := first[key.attempt]; inTraining(key.kind) && (!ok || key.step < step) {
			first[key.attempt] = key.step
		}
	}
	for key, c := range j.cases.byWork {
		if c.Outcome == pb.Case_open {
			note(key)
		}
	}
	for key := range j.inbox.byWork {
		if !j.cases.isFinished(key) {
			note(key)
		}
	}
	return first
}
