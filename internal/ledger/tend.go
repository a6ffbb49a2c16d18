package ledger

import (
	"errors"
	"slices"
	"time"
)

const (
	runningPoll = 250 * time.Millisecond
	// A waiting node keeps asking for everyone's report, so the leader surveys when it has been asked.
	// It also does this often, for a node that it can reach but that cannot reach it.
	unaskedSurvey = 2 * time.Second
	// stuckAfter ends a generation that elects nobody although every node answers.
	stuckAfter = 15 * time.Second
)

var errLeft = errors.New("stopping, to compare disks with the other nodes")

var firstPoll = time.Now()

// untilPoll has all of a node's loops poll at the same instants. Waking is most of what an idle node costs.
func untilPoll() time.Duration { return runningPoll - time.Since(firstPoll)%runningPoll }

// tend runs beside a member. On the leader it admits waiting nodes; with no leader, it decides
// whether to give up on this generation.
func (l *Ledger) tend(m *member) {
	lastLed, lastSurvey := time.Now(), time.Time{}
	for ; m.ctx.Err() == nil; sleep(m.ctx, untilPoll()) {
		r, head, err := m.readRoster(m.ctx)
		if err != nil {
			continue // damage has ended the member already
		}
		full := errors.Is(l.disk.checkRoom(MaxAppendBytes), ErrFull)
		if s := l.Status(); !slices.Equal(r.peers(), s.Members) || full != s.DiskFull {
			l.update(func() { l.status.Members, l.status.DiskFull = r.peers(), full })
		}
		switch m.etcd.Leader() {
		case m.etcd.ID():
			err := m.finishChange(m.ctx, r)
			if err == nil && (l.asked.Swap(false) || time.Since(lastSurvey) > unaskedSurvey) {
				lastSurvey, err = time.Now(), l.admitWaiting(m, r, head)
			}
			if err != nil {
				l.cfg.Log.Debug("ledger: admission put off", "err", err)
				lastSurvey = time.Time{}
			}
			if full {
				l.handOver(m, r)
			}
			lastLed = time.Now()
		case 0:
			rs := l.survey(m.ctx, r.peers())
			stuck := time.Since(lastLed) > stuckAfter
			if len(rs.silent(r.peers())) > 0 || rs.any(func(r report) bool { return r.Phase == busy }) {
				stuck, lastLed = false, time.Now()
			}
			self := rs[l.cfg.Name]
			led := rs.any(func(r report) bool { return r.Status.Ready && r.counts(self.Ticket) })
			// The node that was given an override still shows it while it joins what came of it.
			overridden := rs.any(func(r report) bool { return r.Override && (r.Phase == running || !self.counts(r.Ticket)) })
			if !led && m.etcd.Leader() == 0 && (stuck || overridden || doomed(self, rs)) {
				m.fail(errLeft)
			}
		default:
			lastLed = time.Now()
		}
	}
}

// admitWaiting gives each waiting node's new ticket the seat of its old one. The roster was read
// before the survey, so a stale report loses to any newer admission.
func (l *Ledger) admitWaiting(m *member, r roster, head Head) error {
	rs := l.survey(m.ctx, r.peers())
	for _, s := range r.Seats {
		if asking := rs[s.Name]; asking.Phase == waiting && asking.Ticket != s.Ticket {
			l.cfg.Log.Info("ledger: admitting a node", "node", s.Name)
			if err := m.changeSeat(m.ctx, r, head, s.Name, asking.seat); err != nil {
				return err
			}
			r, _ = r.with(s.Name, asking.seat)
			head = head.Next(rosterStream, r.encode())
		}
	}
	return nil
}

// handOver passes the lead to a node that has room, since appends are mostly made on the leader.
func (l *Ledger) handOver(m *member, r roster) {
	for _, peer := range l.survey(m.ctx, r.peers()) {
		if peer.Status.Ready && !peer.Status.DiskFull && peer.Name != l.cfg.Name {
			l.cfg.Log.Warn("ledger: the disk is nearly full; passing the lead on", "to", peer.Name)
			ctx, cancel := m.bound(m.ctx)
			defer cancel()
			m.etcd.PassLeadTo(ctx, uint64(peer.Ticket)) // or else at the next poll
			return
		}
	}
}
