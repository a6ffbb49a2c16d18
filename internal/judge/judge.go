// Package judge turns one run's evidence into ledger entries. It has no clock, disk or network.
// docs/protocol.md states its rules.
//
// A Judge keeps two kinds of state. What it learned from Apply is in the ledger, and is the same
// on every node. What it learned from Submit is only held: the agents keep those records until
// Settled says that they may go. So any node can take over a run by applying the run's stream and
// waiting for the agents to send again.
//
// The caller's loop is
//
//	Submit each record
//	until Propose returns nothing: append the entries, fenced on the stream's head, and Apply them
//	answer each record with Settled
package judge

import (
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// Limits on one proposal. It may pass the second by one entry.
const (
	maxProposalEntries = 64
	maxProposalBytes   = 256 << 10
)

// Judge judges one run. Views and Settled change nothing, so they can share a read lock.
// Messages that go in or come out must not be changed afterwards, except for Entry.Time.
type Judge struct {
	run            string
	namedElsewhere func(serial string) bool

	// From the ledger.
	applied      uint64
	verdicts     []*pb.Verdict
	named        map[chipKey]*naming
	standing     map[string]*naming // by verdict, until it is repaired
	namedSerials map[string]bool
	recordedUpTo point // the newest step in any entry
	docket       docket
	shelf        shelf
	halts        halts
	facts        *pb.Facts

	corroboration corroboration

	// Held.
	inbox     inbox
	reports   reports
	progress  Progress
	hosts     *recent[string, Host]
	repairs   []*naming
	heardUpTo point // the newest step in any record
}

// New returns the judge of a run whose stream is empty. Chips for which namedElsewhere is true do
// not count as witnesses. It may be nil.
func New(run string, namedElsewhere func(serial string) bool) *Judge {
	return &Judge{
		run:            run,
		namedElsewhere: namedElsewhere,
		named:          map[chipKey]*naming{},
		standing:       map[string]*naming{},
		namedSerials:   map[string]bool{},
		docket:         newDocket(),
		corroboration:  corroboration{notDeterministic: newRecent[uint32, string](maxAncestors)},
		shelf:          shelf{byKey: map[checkpointKey]*Checkpoint{}},
		inbox:          inbox{byWork: map[workKey]*bundle{}},
		reports:        reports{senders: newRecent[digest, []string](maxUnmatchedReports), firstRelay: newRecent[relayKey, string](maxRelays)},
		hosts:          newRecent[string, Host](maxHosts),
	}
}

// Submit takes in one record. An error means that it is malformed and will never be of use.
func (j *Judge) Submit(ev *pb.Evidence) error {
	if err := Validate(ev); err != nil {
		return err
	}
	if ev.Run != j.run {
		return errOtherRun(ev.Run, j.run)
	}
	if j.corroboration.note(ev); j.Heeds(ev) {
		j.take(ev)
	} else if !j.alone(ev) {
		j.corroboration.postpone(ev)
	}
	return nil
}

func (j *Judge) take(ev *pb.Evidence) {
	j.notice(ev)
	switch {
	case j.recorded(ev):
	case ev.GetReport() != nil:
		j.holdReport(ev)
	default:
		j.inbox.hold(ev)
	}
}

// Settled reports whether all that follows from a valid record is in the ledger, so that its agent
// may delete it. Otherwise the agent must send it again later.
func (j *Judge) Settled(ev *pb.Evidence) bool {
	return len(j.shelf.disputesDue) == 0 && j.recorded(ev)
}

// recorded reports whether a record would tell the ledger nothing new.
func (j *Judge) recorded(ev *pb.Evidence) bool {
	switch body := ev.Body.(type) {
	case *pb.Evidence_Claim:
		return j.claimSettled(body.Claim)
	case *pb.Evidence_CaseFile:
		return j.caseFileSettled(body.CaseFile)
	default:
		return j.alone(ev) || j.reportSettled(ev.GetReport())
	}
}

// Propose returns the entries that should come next in the stream. It is safe to append any prefix
// of them, or none, and to ask again.
func (j *Judge) Propose() []*pb.Entry {
	j.takePostponed()
	// Each stage waits until those before it are in the ledger, so it never has to reckon with
	// entries that are only proposed.
	stages := []func(*proposal){
		j.proposeRepairs, j.proposeFacts, j.proposeCases, j.proposeGivingUp,
		j.proposeObjections, j.proposeDisputes, j.proposeCertificates, j.proposeOverwrites,
	}
	for _, stage := range stages {
		p := proposal{}
		if stage(&p); len(p.entries) > 0 {
			return p.entries
		}
	}
	return nil
}

// Apply takes in the next entry of the run's stream.
func (j *Judge) Apply(e *pb.Entry) {
	j.applied++
	defer j.disputeDescendants(e)
	j.corroboration.apply(e)
	switch body := e.Body.(type) {
	case *pb.Entry_Verdict:
		v := proto.CloneOf(body.Verdict)
		v.Time = e.Time
		j.applyVerdict(v)
	case *pb.Entry_Repaired:
		j.applyRepair(body.Repaired)
		j.inbox.reconsider()
	case *pb.Entry_Case:
		j.recordedUpTo = later(j.recordedUpTo, pointOf(body.Case.Work))
		j.docket.record(body.Case, e.Time)
		j.inbox.touch(keyOfWork(body.Case.Work))
	case *pb.Entry_Summary:
		for _, c := range body.Summary.Cases {
			j.recordedUpTo = later(j.recordedUpTo, pointOf(c.Work))
			j.docket.conclude(c)
			j.inbox.drop(keyOfWork(c.Work))
		}
	case *pb.Entry_Certificate:
		c := proto.CloneOf(body.Certificate)
		c.Time = e.Time
		j.recordedUpTo = later(j.recordedUpTo, pointOf(c))
		j.shelf.put(c, j.applied)
		j.docket.earn(1)
	case *pb.Entry_Taint:
		j.docket.spoil(pointOf(body.Taint.FirstBad))
	case *pb.Entry_Dispute:
		j.shelf.applyDispute(body.Dispute)
	case *pb.Entry_Overwrite:
		j.shelf.overwrite(body.Overwrite)
	case *pb.Entry_Halt:
		j.halts.standing = proto.CloneOf(body.Halt)
		j.halts.standing.Time = e.Time
	case *pb.Entry_HaltLifted:
		j.halts.lift(body.HaltLifted, e.Time)
		j.inbox.reconsider()
	case *pb.Entry_Facts:
		j.facts = body.Facts
	}
}

func (j *Judge) applyVerdict(v *pb.Verdict) {
	j.verdicts = append(j.verdicts, v)
	j.recordedUpTo = later(j.recordedUpTo, pointOf(v))
	j.standing[v.Id] = &naming{verdict: v.Id}
	j.named[chipKey{v.Host, v.Chip, v.Serial}] = j.standing[v.Id]
	if v.Serial != "" {
		j.namedSerials[v.Serial] = true
	}
	// The entry for its case comes next, but a crash may come first.
	if n := len(v.Witnesses); len(v.Claims) > n && spoils(v.Claims[0], v.Claims[1:1+n]) {
		j.docket.spoil(point{v.Attempt, v.Step})
	}
	j.docket.earn(maxCredit)
}

// barred reports whether a chip's replays no longer count. In the run that named it, no repair changes that.
func (j *Judge) barred(chip *pb.Chip) bool {
	if j.named[keyOfChip(chip)] != nil || j.namedSerials[chip.Serial] {
		return true
	}
	return chip.Serial != "" && j.namedElsewhere != nil && j.namedElsewhere(chip.Serial)
}

type proposal struct {
	entries []*pb.Entry
	bytes   int
}

func (p *proposal) full() bool {
	return len(p.entries) >= maxProposalEntries || p.bytes >= maxProposalBytes
}

// add leaves the entry for a later proposal if this one is full.
func (p *proposal) add(e *pb.Entry) {
	if !p.full() {
		p.entries = append(p.entries, e)
		p.bytes += proto.Size(e)
	}
}
