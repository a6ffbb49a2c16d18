package judge

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// Limits on the postponed records. Those that do not fit are still with their agents, and come again.
const (
	maxPostponed      = 1024
	maxPostponedBytes = 4 << 20
)

// corroboration keeps one member's word from reaching further than it must. One host may raise an
// alarm or report a taint, since that errs on the safe side. But it cannot make the job out to be
// on one host or not deterministic, or touch attempts that are still to come.
type corroboration struct {
	// recorded is the newest attempt in an entry that two hosts stand behind, or 0.
	recorded uint32
	// heard is the newest attempt that two hosts have spoken of.
	heard uint32
	// foremost is the host that has spoken of the newest attempt, and foremostAttempt that attempt.
	foremost        string
	foremostAttempt uint32
	// notDeterministic has the first host that reported each attempt as not deterministic.
	notDeterministic *recent[uint32, string]
	// postponed are the records about an attempt that only one host has spoken of so far.
	postponed      []record
	postponedBytes int
}

func (c *corroboration) postpone(ev *pb.Evidence) {
	r, size := record{ev, digestOf(ev)}, proto.Size(ev)
	known := slices.ContainsFunc(c.postponed, func(other record) bool { return other.digest == r.digest })
	if !known && len(c.postponed) < maxPostponed && c.postponedBytes+size <= maxPostponedBytes {
		c.postponed, c.postponedBytes = append(c.postponed, r), c.postponedBytes+size
	}
}

// takePostponed takes in the records whose attempt a second host has reached. If they waited until
// their agents sent them again, the second host's report could complete a certificate past the first host's alarm.
func (j *Judge) takePostponed() {
	c := &j.corroboration
	c.postponed = slices.DeleteFunc(c.postponed, func(r record) bool {
		if attemptOf(r.Evidence) > max(c.recorded, c.heard) {
			return false
		}
		c.postponedBytes -= proto.Size(r.Evidence)
		j.take(r.Evidence)
		return true
	})
}

// ForgetPostponed is for when a credential is revoked, so that nothing its holder left behind takes
// effect later. Other hosts send theirs again.
func (j *Judge) ForgetPostponed() { j.corroboration.postponed, j.corroboration.postponedBytes = nil, 0 }

func (c *corroboration) apply(e *pb.Entry) {
	switch {
	case len(e.GetCertificate().GetReportedBy()) > 1:
		c.recorded = max(c.recorded, e.GetCertificate().Attempt)
	case len(e.GetCase().GetClosedBy()) > 1:
		c.recorded = max(c.recorded, e.GetCase().Work.GetAttempt())
	case e.GetVerdict() != nil:
		c.recorded = max(c.recorded, e.GetVerdict().Attempt)
	}
}

func (c *corroboration) note(ev *pb.Evidence) {
	host, attempt := ev.Sender.Host, attemptOf(ev)
	if host != c.foremost {
		c.heard = max(c.heard, min(attempt, c.foremostAttempt))
	}
	if attempt > c.foremostAttempt {
		c.foremost, c.foremostAttempt = host, attempt
	}
}

// Heeds reports whether a submitted record counts. One about a later attempt than the next does only
// once a second host has got as far.
func (j *Judge) Heeds(ev *pb.Evidence) bool {
	c := &j.corroboration
	return !j.Confirmed() || !j.alone(ev) && attemptOf(ev)-1 <= max(c.recorded, c.heard)
}

// attemptOf returns the newest attempt that a record says anything about.
func attemptOf(ev *pb.Evidence) uint32 {
	l := ev.GetReport().GetLineage()
	return max(ev.GetClaim().GetWork().GetAttempt(), ev.GetCaseFile().GetWork().GetAttempt(), l.GetAttempt(), l.GetFirstBad().GetAttempt())
}

// secondsNotDeterministic takes a report that the job is not deterministic, and says whether another
// host has said so too. That finding keeps chips from being named, so one host is not enough.
func (j *Judge) secondsNotDeterministic(ev *pb.Evidence) bool {
	reported := j.corroboration.notDeterministic
	attempt := ev.GetReport().Lineage.Attempt
	first, ok := reported.get(attempt)
	if !ok {
		reported.put(attempt, ev.Sender.Host)
	}
	return ok && first != ev.Sender.Host || ev.GetReport().Hosts == 1 && len(j.hosts.values) == 1
}

// Confirmed reports whether two hosts stand behind something in the run's stream.
func (j *Judge) Confirmed() bool { return j.corroboration.recorded > 0 }

// alone reports whether a record is a report from a job of one host, in a run that has had more.
// Such a job can have nothing certified, so the report is let go unheard.
func (j *Judge) alone(ev *pb.Evidence) bool { return ev.GetReport().GetHosts() == 1 && j.Confirmed() }
