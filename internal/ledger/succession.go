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

// Raft waits a second for a silent leader, which may only be slow. But when a process dies, its machine
// closes its connections. So each follower holds one open to the leader, and calls the election early
// if it breaks and cannot be made again.
//
// This only brings forward what raft's timer would do, so it cannot affect safety. Nor can one follower's
// mistake depose anyone: it starts a pre-vote, which those who still hear the leader ignore.

const (
	// The first heir waits this long, so that the others have noticed too.
	firstTurn = 4 * time.Millisecond
	// Each later turn comes after twice the last pause, so that on slow links or disks they stop
	// interrupting each other. After the last it is left to raft's timer.
	secondTurn = 20 * time.Millisecond
	turns      = 5
)

// serveLifeline answers at once, and ends the answer only when the member with that ticket has stopped.
func (l *Ledger) serveLifeline(w http.ResponseWriter, r *http.Request) error {
	m := l.runningMember()
	if m == nil || r.PathValue("ticket") != strconv.FormatUint(m.etcd.ID(), 10) {
		return fmt.Errorf("%w: that ticket does not run here", ErrUnavailable)
	}
	if err := http.NewResponseController(w).Flush(); err != nil {
		return err
	}
	select {
	case <-m.etcd.Stopped(): // not m.ctx, which ends before a planned stop has handed over
	case <-r.Context().Done():
	}
	return nil
}

// A follower is what succession needs of a member. A test puts one on a virtual clock.
type follower interface {
	self() ticket
	leader() ticket
	voters() []seat
	tellRaft(etcd.Signal)
}

func (m *member) self() ticket   { return ticket(m.etcd.ID()) }
func (m *member) leader() ticket { return ticket(m.etcd.Leader()) }

// follow lasts for one leader's reign. An election that it calls outlasts that, and ends with life.
func (l *Ledger) follow(life, reign context.Context, f follower, leader ticket) {
	dial := func() (io.ReadCloser, error) {
		for _, s := range f.voters() {
			if s.Ticket == leader {
				return call(reign, l.client, http.MethodGet, fmt.Sprintf("%s/ledger/lifeline/%d", l.PeerURL(s.Peer), leader))
			}
		}
		return nil, fmt.Errorf("%w: the leader has no seat here", ErrUnavailable)
	}
	holdLifeline(reign, dial, func(err error) {
		l.cfg.Log.Info("ledger: the leader has hung up; calling an election", "err", err)
		succeed(life, f, leader)
	})
}

// holdLifeline calls hungUp when a line that it held cannot be made again.
func holdLifeline(reign context.Context, dial func() (io.ReadCloser, error), hungUp func(error)) {
	for held := false; reign.Err() == nil; {
		began := time.Now()
		line, err := dial()
		if err == nil {
			io.Copy(io.Discard, line)
			line.Close()
		} else if held && reign.Err() == nil {
			hungUp(err)
		}
		// A line that was never held proves nothing: raft may hear a leader that we cannot dial.
		if held = err == nil; held {
			sleep(reign, leaderPoll-time.Since(began))
		} else {
			sleep(reign, runningPoll)
		}
	}
}

// succeed makes f willing to vote, and has it stand when its turn comes. They take turns, since two
// at once could split the vote; and the first may be down, or lack an entry.
func succeed(ctx context.Context, f follower, dead ticket) {
	heirs := slices.DeleteFunc(f.voters(), func(s seat) bool { return s.Ticket == dead }) // etcd sorts them
	f.tellRaft(etcd.ForgetLeader)
	sleep(ctx, firstTurn)
	for turn := 0; turn < turns && len(heirs) > 0; turn++ {
		if now := f.leader(); now != 0 && (now != dead || turn > 0) {
			return // Until the first turn, etcd may not have taken in that we forgot.
		}
		if heirs[turn%len(heirs)].Ticket == f.self() {
			f.tellRaft(etcd.Campaign)
		}
		sleep(ctx, secondTurn<<turn)
	}
}

func (m *member) tellRaft(what etcd.Signal) {
	m.etcd.Tell(m.ctx, what)
}
