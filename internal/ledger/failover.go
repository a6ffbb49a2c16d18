package ledger

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
)

// Fast failover. Raft waits about a second for a silent leader, because it may only be slow. But when a
// process dies, its machine closes its connections at once. So each follower holds an idle connection to the
// leader, and calls an election early if that breaks and cannot be opened again.
//
// This only does sooner what raft's timer would do, so it cannot affect safety. Nor can a mistaken follower
// depose a healthy leader: it starts a pre-vote, which nodes that still hear the leader ignore.

const (
	// firstTurn is how long the first candidate waits, so that the others have noticed the failure too.
	firstTurn = 4 * time.Millisecond
	// secondTurn is the pause before the next candidate stands. It doubles with each turn, so that on slow
	// links or disks the candidates stop interrupting each other. After the last turn, raft's timer takes
	// over.
	secondTurn = 20 * time.Millisecond
	turns      = 5
)

// serveLiveness sends its headers at once, and ends the response only when the member with the requested raft
// ID has stopped.
func (l *Ledger) serveLiveness(w http.ResponseWriter, r *http.Request) error {
	m := l.runningMember()
	if m == nil || r.PathValue("ticket") != strconv.FormatUint(m.etcd.ID(), 10) {
		return fmt.Errorf("%w: that raft ID does not run here", ErrUnavailable)
	}
	if err := http.NewResponseController(w).Flush(); err != nil {
		return err
	}
	select {
	case <-m.etcd.Stopped(): // not m.ctx, which ends before a planned stop has transferred leadership
	case <-r.Context().Done():
	}
	return nil
}

// A follower is the part of a member that fast failover needs. Tests implement it on a virtual clock.
type follower interface {
	self() raftID
	leader() raftID
	voters() []voter
	tellRaft(etcd.Signal)
}

func (m *member) self() raftID   { return raftID(m.etcd.ID()) }
func (m *member) leader() raftID { return raftID(m.etcd.Leader()) }

// watchLeader holds a connection to the leader until leaderCtx ends, which it does when the leader changes.
// If the leader hangs up, it calls an election. That election itself ends leaderCtx, so it runs under
// memberCtx.
func (l *Ledger) watchLeader(memberCtx, leaderCtx context.Context, f follower, leader raftID) {
	dial := func() (io.ReadCloser, error) {
		for _, s := range f.voters() {
			if s.RaftID == leader {
				return call(leaderCtx, l.client, http.MethodGet, fmt.Sprintf("%s/ledger/lifeline/%d", l.PeerURL(s.Peer), leader))
			}
		}
		return nil, fmt.Errorf("%w: the leader is not a voter here", ErrUnavailable)
	}
	holdConnection(leaderCtx, dial, func(err error) {
		l.cfg.Log.Info("ledger: the leader has hung up; calling an election", "err", err)
		electEarly(memberCtx, f, leader)
	})
}

// holdConnection keeps a connection open until ctx ends, and dials again whenever it breaks. It calls hungUp
// if a connection that was open cannot be opened again.
func holdConnection(ctx context.Context, dial func() (io.ReadCloser, error), hungUp func(error)) {
	for held := false; ctx.Err() == nil; {
		began := time.Now()
		line, err := dial()
		if err == nil {
			io.Copy(io.Discard, line)
			line.Close()
		} else if held && ctx.Err() == nil {
			hungUp(err)
		}
		// Failing to connect at all proves nothing: raft may still hear from a leader that we cannot dial.
		if held = err == nil; held {
			sleep(ctx, leaderPoll-time.Since(began))
		} else {
			sleep(ctx, runningPoll)
		}
	}
}

// electEarly makes f forget the dead leader, so that it grants votes, and has it campaign when its turn
// comes. The candidates take turns because two at once could split the vote, and the first may be down or
// lack an entry.
func electEarly(ctx context.Context, f follower, dead raftID) {
	candidates := slices.DeleteFunc(f.voters(), func(s voter) bool { return s.RaftID == dead }) // etcd sorts them
	f.tellRaft(etcd.ForgetLeader)
	sleep(ctx, firstTurn)
	for turn := 0; turn < turns && len(candidates) > 0; turn++ {
		if now := f.leader(); now != 0 && (now != dead || turn > 0) {
			return // There is a leader. Before the first turn, etcd may still show the dead one.
		}
		if candidates[turn%len(candidates)].RaftID == f.self() {
			f.tellRaft(etcd.Campaign)
		}
		sleep(ctx, secondTurn<<turn)
	}
}

func (m *member) tellRaft(what etcd.Signal) {
	m.etcd.Tell(m.ctx, what)
}
