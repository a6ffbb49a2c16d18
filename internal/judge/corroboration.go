package judge

import (
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// Limits on the postponed records. Those that do not fit are still with their agents, and come again.
const (
	maxPostponed      = 1024
	maxPostponedBytes = 4 << 20
)

// corroboration limits what a single faulty or hostile host can do to a run.
//
// One host may raise an alarm or report a taint, since that errs on the safe side. But it takes two hosts to
// establish that the job is not deterministic or that it has reached a much later attempt, and a run that has
// had several hosts ignores reports of a single-host job.
type corroboration struct {
	// recorded is the newest attempt in a ledger entry that two hosts back, or 0.
	recorded uint32
	// beganOnOneHost says that the run's first report was of one host, and grew that several have trained it since.
	// Verifiers and replayers are no part of the job, though their hosts back entries.
	beganOnOneHost, hasFacts, grew bool
	// heard is the newest attempt that records from two different hosts have reached.
	heard uint32
	// newestHost is the host whose records have reached the newest attempt, newestAttempt.
	newestHost    string
	newestAttempt uint32
	// notDeterministic has the first host that reported each attempt as not deterministic.
	notDeterministic *boundedMap[uint32, string]
	// postponed are records about an attempt that only one host has reached so far.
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

// takePostponed takes in the postponed records whose attempt a second host has now reached. It cannot wait
// for their agents to send them again: meanwhile the second host's report could complete a certificate in
// spite of the first host's alarm.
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

// ForgetPostponed drops all postponed records. Call it when a credential is revoked, so that nothing that its
// holder sent takes effect later. Other hosts' agents will send their records again.
func (j *Judge) ForgetPostponed() { j.corroboration.postponed, j.corroboration.postponedBytes = nil, 0 }

func (c *corroboration) apply(e *pb.Entry) {
	if f := e.GetFacts(); f != nil && !c.hasFacts {
		c.beganOnOneHost, c.hasFacts = f.Hosts == 1, true
	}
	// A proof's copy is, or lies in, a folder with that word. Verifiers send no launch.
	if saved := e.GetCertificate(); len(saved.GetReportedBy()) > 1 && !c.grew {
		c.grew = saved.GetLaunch() > 0 || !strings.Contains(path.Base(saved.Path)+path.Base(path.Dir(saved.Path)), "-verified")
	}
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
	if host != c.newestHost {
		c.heard = max(c.heard, min(attempt, c.newestAttempt))
	}
	if attempt > c.newestAttempt {
		c.newestHost, c.newestAttempt = host, attempt
	}
}

// Accepts reports whether a submitted record counts now. A record that skips an attempt counts only once a
// second host has reached that attempt too, and a single-host report in a larger run never does.
func (j *Judge) Accepts(ev *pb.Evidence) bool {
	c := &j.corroboration
	return !j.Confirmed() || !j.isSingleHostReport(ev) && attemptOf(ev)-1 <= max(c.recorded, c.heard)
}

// attemptOf returns the newest attempt that a record says anything about.
func attemptOf(ev *pb.Evidence) uint32 {
	l := ev.GetReport().GetLineage()
	return max(ev.GetClaim().GetWork().GetAttempt(), ev.GetCaseFile().GetWork().GetAttempt(), l.GetAttempt(), l.GetFirstBad().GetAttempt(),
		ev.GetReport().GetDissent().GetAttempt())
}

// confirmsNotDeterministic notes a report that the job is not deterministic, and returns whether another host
// has reported the same. That finding keeps chips from being named, so one host is not enough unless the job
// has only one.
func (j *Judge) confirmsNotDeterministic(ev *pb.Evidence) bool {
	reported := j.corroboration.notDeterministic
	attempt := ev.GetReport().Lineage.Attempt
	first, ok := reported.get(attempt)
	if !ok {
		reported.put(attempt, ev.Sender.Host)
	}
	return ok && first != ev.Sender.Host || ev.GetReport().Hosts == 1 && len(j.hosts.values) == 1
}

// Confirmed reports whether the run's stream has an entry that at least two hosts back, and the job has had several.
func (j *Judge) Confirmed() bool {
	c := &j.corroboration
	return c.recorded > 0 && (!c.beganOnOneHost || c.grew)
}

// isSingleHostReport reports whether a record is a report from a single-host job, in a run that has had more
// hosts. Such a job can have nothing certified, so the report is settled without being read.
func (j *Judge) isSingleHostReport(ev *pb.Evidence) bool {
	return ev.GetReport().GetHosts() == 1 && j.Confirmed()
}
