package ledger

import (
	"errors"
	"maps"
	"slices"
	"time"
)

const (
	runningPoll = 250 * time.Millisecond
	// steadyPoll takes its place while there is a leader and nothing to do, except in the search for damage.
	steadyPoll = time.Second
	// A waiting node keeps fetching everyone's report, so the leader polls its peers whenever its own has
	// been fetched. It also polls every idlePollInterval, to find a node that it can reach but that cannot
	// reach it.
	idlePollInterval = 2 * time.Second
	// stuckAfter is how long a generation may go without a leader, although every node answers, before the
	// nodes give up on it and start cold.
	stuckAfter = 15 * time.Second
)

var errStoppedForColdStart = errors.New("stopping, to compare disks with the other nodes")

var firstPoll = time.Now()

// untilTick returns the time to the next multiple of period. All of a node's loops wake on the same ticks,
// because waking up is most of an idle node's cost.
func untilTick(period time.Duration) time.Duration { return period - time.Since(firstPoll)%period }

// maintain runs for as long as member m does. On the leader, it admits waiting nodes. When there is no
// leader, it stops the member once this generation cannot recover, so that a cold start can follow.
func (l *Ledger) maintain(m *member) {
	lastLed, lastPoll := time.Now(), time.Time{}
	var leader report
	for steady := false; m.ctx.Err() == nil; l.rest(m, steady) {
		steady = false
		l.leaveWithoutFiles(m)
		r, head, err := m.readRoster(m.ctx)
		if err != nil {
			continue // damage has already stopped the member
		}
		full := errors.Is(l.disk.checkRoom(MaxAppendBytes), ErrFull)
		if s := l.Status(); !slices.Equal(r.peers(), s.Members) || full != s.DiskFull || !maps.Equal(r.Rules, s.RulesOf) {
			l.update(func() { l.status.Members, l.status.DiskFull, l.status.RulesOf = r.peers(), full, r.Rules })
		}
		switch m.etcd.Leader() {
		case m.etcd.ID():
			err := m.finishChange(m.ctx, r)
			if err == nil && (l.asked.Swap(false) || time.Since(lastPoll) > idlePollInterval) {
				lastPoll, err = time.Now(), l.admitWaiting(m, r, head)
			}
			if err != nil {
				l.cfg.Log.Debug("ledger: admission put off", "err", err)
				lastPoll = time.Time{}
			}
			if full {
				l.handOver(m, r)
			}
			lastLed, steady = time.Now(), err == nil && !full
		case 0:
			rs := l.pollPeers(m.ctx, r.peers())
			stuck := time.Since(lastLed) > stuckAfter
			if len(rs.silent(r.peers())) > 0 || rs.any(func(r report) bool { return r.Phase == busy }) {
				stuck, lastLed = false, time.Now()
			}
			self := rs[l.cfg.Name]
			led := rs.any(func(r report) bool { return r.Status.Ready && r.hasVoter(self.RaftID) })
			// A node still shows its override while it joins the generation that the override started. That
			// is no reason to stop.
			overridden := rs.any(func(r report) bool { return r.Override && (r.Phase == running || !self.hasVoter(r.RaftID)) })
			if !led && m.etcd.Leader() == 0 && (stuck || overridden || quorumLost(self, rs)) {
				m.fail(errStoppedForColdStart)
			}
		default:
			lastLed, steady = time.Now(), true
		}
		l.noteLeadersRoom(m, &leader)
	}
}

// noteLeadersRoom asks the leader whether it is full, once that is plausible. Copies of one ledger differ in
// size, so a follower cannot tell from its own. A leader with a full disk stays only if the others' are full too.
//
// Quotas differ as well, so it asks each new leader once. It keeps the newest answer in last.
func (l *Ledger) noteLeadersRoom(m *member, last *report) {
	s, full := l.Status(), false
	if leader := m.leader(); s.Ready && s.Leader.Name != s.Name && (leader != last.RaftID || s.SizeBytes > last.Status.QuotaBytes/4 || s.DiskFull || s.leaderIsFull) {
		if answer := l.ask(m.ctx, s.Leader); answer.Name != "" {
			*last = answer
		}
		full = last.Status.MayRefuse()
	}
	if full != s.leaderIsFull {
		l.update(func() { l.status.leaderIsFull = full })
	}
}

// rest waits between two rounds of maintain. If all was steady it waits longer, unless the leader changes or a
// peer fetches this node's report.
func (l *Ledger) rest(m *member, steady bool) {
	if steady {
		select {
		case <-time.After(untilTick(steadyPoll)):
			return
		case <-(*m.leaderCtx.Load()).Done():
		case <-l.justAsked:
		}
	}
	sleep(m.ctx, untilTick(runningPoll))
}

// admitWaiting replaces each waiting node's old raft ID in the roster by its new one. The roster was read
// before the poll, so the fenced append makes a stale report lose to any newer admission.
// Only `ledger add` changes an address, or a replaced machine could take its successor's place.
func (l *Ledger) admitWaiting(m *member, r roster, head Head) error {
	rs := l.pollPeers(m.ctx, r.peers())
	for _, s := range r.Voters {
		if asking := rs[s.Name]; asking.Peer == s.Peer && asking.Phase == waiting && asking.RaftID != s.RaftID {
			l.cfg.Log.Info("ledger: admitting a node", "node", s.Name)
			r = r.noting(asking)
			if err := m.changeVoter(m.ctx, r, head, s.Name, asking.voter); err != nil {
				return err
			}
			r, _ = r.with(s.Name, asking.voter)
			head = head.Next(rosterStream, r.encode())
		}
	}
	return nil
}

// handOver transfers leadership to a node with free disk space, since most appends are made on the leader.
func (l *Ledger) handOver(m *member, r roster) {
	for _, peer := range l.pollPeers(m.ctx, r.peers()) {
		if peer.Status.Ready && !peer.Status.DiskFull && peer.Name != l.cfg.Name {
			l.cfg.Log.Warn("ledger: the disk is nearly full; passing the lead on", "to", peer.Name)
			ctx, cancel := m.requestContext(m.ctx)
			defer cancel()
			m.etcd.TransferLeadership(ctx, uint64(peer.RaftID)) // if it fails, the next poll tries again
			return
		}
	}
}
