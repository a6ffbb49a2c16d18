package ledger

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

const (
	waitingPoll = 100 * time.Millisecond
	retryPause  = time.Second
)

// live is a node's whole life: draw a ticket, wait until it has a seat and a fresh copy of the
// ledger, serve until that ends, and begin again. The old disk is never run, only compared.
func (l *Ledger) live(ctx context.Context) {
	for ctx.Err() == nil {
		t := newTicket()
		l.update(func() { l.ticket, l.phase, l.holding = t, waiting, nil })
		r, err := l.awaitSeat(ctx, t)
		if err == nil {
			err = l.serve(ctx, r)
		}
		l.notReady(err.Error())
		if !errors.Is(err, errLeft) {
			sleep(ctx, retryPause)
		}
	}
}

// awaitSeat returns once the disk holds a checked copy of a ledger in which t votes.
func (l *Ledger) awaitSeat(ctx context.Context, t ticket) (roster, error) {
	var known []Peer // the command line may be older than the roster
	for ; ctx.Err() == nil; sleep(ctx, waitingPoll) {
		rs := l.survey(ctx, known)
		asked := slices.Concat(known, l.cfg.Cluster)
		known = nil
		var donors, live []report
		for _, r := range rs {
			known = append(known, r.Status.Members...)
			if r.Holding != nil {
				known = append(known, r.Holding.Roster.peers()...)
			}
			if r.Name != l.cfg.Name && r.Ticket.clashes(t) ||
				slices.ContainsFunc(r.Voters, func(s seat) bool { return s.Ticket != t && s.Ticket.clashes(t) }) {
				return roster{}, errors.New("drawing another ticket")
			}
			if r.counts(t) {
				donors = append(donors, r)
			} else if r.Phase == running {
				live = append(live, r)
			}
		}
		switch {
		case len(donors) > 0: // in the random order of a map, so one bad donor cannot hold us up
			r, err := l.copyFrom(ctx, donors[0], t)
			if err == nil {
				return r, nil
			}
			l.notReady(fmt.Sprintf("could not copy the ledger from %s: %v", donors[0].Name, err))
			sleep(ctx, retryPause)
		case len(live) > 0:
			l.notReady(l.whyNotAdmitted(rs, live))
		case rs[l.cfg.Name].Holding == nil:
			l.notReady("checking its disk")
			h := l.disk.inspect()
			l.update(func() { l.holding = &h })
		case slices.ContainsFunc(known, func(p Peer) bool { return !slices.Contains(asked, p) }):
			// Ask the nodes that we have just heard of, before calling them silent.
		default:
			plan, err := planFounding(rs, l.cfg.Cluster)
			if err != nil {
				l.notReady(err.Error())
			} else if plan.founder != l.cfg.Name {
				l.notReady("waiting for " + plan.founder + ", which holds the best log, to start the cluster")
			} else if l.claimFounding(ctx, rs) {
				l.notReady("starting the cluster from its own disk, the best of all")
				return plan.roster, l.disk.found(t, plan.roster, rs[l.cfg.Name].Holding.End)
			}
		}
	}
	return roster{}, ctx.Err()
}

func (l *Ledger) whyNotAdmitted(rs reports, live []report) string {
	for _, r := range live {
		if !r.Status.Ready {
			continue
		}
		if slices.Contains(r.Status.Members, l.cfg.self()) {
			return "waiting for the leader, " + r.Status.Leader.Name + ", to admit it"
		}
		return fmt.Sprintf("not a member of the cluster at this address; run `replayaudit ledger add %s=%s`", l.cfg.Name, l.cfg.self().Addr)
	}
	if silent := rs.silent(live[0].Status.Members); len(silent) > 0 {
		return fmt.Sprintf("no quorum can admit it, and no answer from %s; %s", strings.Join(silent, ", "), overrideHint)
	}
	return "waiting for the running nodes to elect a leader, or to stop and compare disks"
}

// claimFounding turns busy and then asks everyone again. If nothing has changed, there was an instant
// at which all were stopped with the disks that they reported, so no older generation can commit
// again. And of two would-be founders, at least one sees that the other is busy.
func (l *Ledger) claimFounding(ctx context.Context, first reports) bool {
	l.update(func() { l.phase = busy })
	var peers []Peer
	for _, r := range first {
		peers = append(peers, r.Peer)
	}
	second := l.survey(ctx, peers)
	changed := len(second) != len(first) || second.any(func(r report) bool {
		return r.Name != l.cfg.Name && (r.Phase != waiting || r.Ticket != first[r.Name].Ticket)
	})
	if changed {
		l.update(func() { l.phase = waiting })
	}
	return !changed
}

// copyFrom replaces the disk with the donor's state, which includes our own admission and so
// everything that was acknowledged before it.
func (l *Ledger) copyFrom(ctx context.Context, donor report, t ticket) (r roster, err error) {
	if err := l.disk.checkRoom(donor.Status.SizeBytes); err != nil {
		return roster{}, err
	}
	l.update(func() { l.phase = busy })
	l.notReady("copying the ledger from " + donor.Name)
	defer func() {
		if err != nil {
			l.update(func() { l.phase, l.holding = waiting, nil })
		}
	}()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(stallTimeout, cancel)
	defer stalled.Stop()
	body, err := call(ctx, l.client, http.MethodGet, l.PeerURL(donor.Peer)+"/ledger/copy")
	if err != nil {
		return roster{}, err
	}
	defer body.Close()
	return l.disk.adopt(t, progressReader{body, func() { stalled.Reset(stallTimeout) }})
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}
