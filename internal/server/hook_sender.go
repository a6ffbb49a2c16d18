package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/hook"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/ledger"
)

const (
	hookPause    = 200 * time.Millisecond
	maxHookPause = 30 * time.Second
)

// hookSender delivers each verdict and lone suspect to one hook, at least once. It records deliveries in the
// ledger, so that the next leader carries on where this one stopped, and the hook's rate limit holds across nodes.
type hookSender struct {
	hook.Hook
	server  *server
	waiting atomic.Int64 // events not yet delivered, for the metrics

	// Only run's goroutine touches these.
	sent      stream[*api.Delivery]
	begun     map[string]bool      // by the event's id
	done      map[string]bool      // by the event's id
	countedAt map[string]time.Time // by host
	overdue   map[string]bool      // by host: it was last counted for a delivery that had failed for an hour
	// Before 0.4.0.dev4 a delivery did not say to which program it went, so it is made again. Those repeats
	// have a limit of their own, so that they hold up no news.
	untargeted map[string]bool      // by the event's id
	repeatedAt map[string]time.Time // by host
}

func (s *server) newHookSender(h hook.Hook) *hookSender {
	hs := &hookSender{Hook: h, server: s, begun: map[string]bool{}, done: map[string]bool{}, countedAt: map[string]time.Time{}}
	hs.sent.ledger, hs.sent.name = s.ledger, sentPrefix+h.Name
	hs.overdue, hs.untargeted, hs.repeatedAt = map[string]bool{}, map[string]bool{}, map[string]time.Time{}
	hs.sent.apply = func(d *api.Delivery) {
		if !hook.IsRehearsal(&api.Verdict{Host: d.Host}) { // It must not hold up a real host's drain.
			hs.counts(d.Verdict)[d.Host] = d.Time.AsTime() // The limit holds across a change of program.
		}
		hs.overdue[d.Host] = hs.begun[d.Verdict] && !d.Done
		if d.Done {
			hs.untargeted[d.Verdict] = d.Target == 0
		}
		if d.Target == h.Target {
			hs.begun[d.Verdict], hs.done[d.Verdict] = true, hs.done[d.Verdict] || d.Done
		}
	}
	return hs
}

// counts returns the hosts that share a limit with an event.
func (hs *hookSender) counts(id string) map[string]time.Time {
	if hs.untargeted[id] {
		return hs.repeatedAt
	}
	return hs.countedAt
}

// run delivers events whenever this node is the leader, and backs off while the hook fails.
func (hs *hookSender) run(ctx context.Context) {
	for pause := hookPause; ; {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
		if l := hs.server.leader.Load(); !l.here {
			hs.waiting.Store(0)
			pause = hookPause
		} else if err := hs.round(l.ctx); err != nil {
			pause = min(2*pause, maxHookPause)
			hs.server.Log.Warn("verdicts are waiting for a hook", "hook", hs.Name, "waiting", hs.waiting.Load(), "error", err, "retry_in", pause)
		} else {
			pause = hookPause
		}
	}
}

// round tries every event that is due, so that one that the hook refuses does not hold up the others.
func (hs *hookSender) round(ctx context.Context) (failure error) {
	due := hs.due()
	if len(due) == 0 {
		return nil
	}
	if stale, err := hs.server.barrier(ctx); stale || err != nil {
		return errors.New(hs.server.problem())
	}
	reading, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	head, err := hs.server.ledger.Head(reading, hs.sent.name)
	if err == nil {
		err = hs.sent.readUpTo(ctx, head)
	}
	if errors.Is(err, errDiverged) { // An override has lost some deliveries. Read the rest again.
		hs.sent.head = ledger.Head{}
	}
	if err != nil {
		return err
	}
	began := time.Now()
	for _, e := range hs.due() {
		if err := hs.deliver(ctx, e, began); err != nil {
			failure = fmt.Errorf("%s on %s: %w", e.GetChip(), e.GetHost(), err)
		} else {
			hs.waiting.Add(-1)
		}
	}
	return failure
}

// due lists the unrepaired verdicts that have not been delivered, and then the lone suspects. A host that is
// suspected again and again is delivered once, and not at all while it is named. One that only verifiers differ
// from is not delivered: their job may have been wrong, and the proof that shows it would not undo a drain.
func (hs *hookSender) due() (due []hook.Event) {
	covered := map[string]bool{} // by host
	for _, v := range hs.server.machines.standingVerdicts() {
		if covered[v.Host] = true; !hs.done[v.Id] {
			due = append(due, v)
		}
	}
	standing := hs.server.loneSuspicions(func(_ *run, s judge.Suspicion) bool {
		return !s.BlamesScript && !s.OnlyVerifiers && hs.server.machines.repairOfSuspicion(s) == nil
	})
	standing = hs.server.machines.withNewHosts(standing)
	for _, s := range standing {
		covered[s.Host] = covered[s.Host] || hs.done[s.Id]
	}
	for _, s := range standing {
		if !covered[s.Host] {
			covered[s.Host], due = true, append(due, s)
		}
	}
	// Hosts that the hook keeps refusing must not take the next hour's places too.
	slices.SortStableFunc(due, func(a, b hook.Event) int { return hs.countedAt[a.GetHost()].Compare(hs.countedAt[b.GetHost()]) })
	hs.waiting.Store(int64(len(due)))
	return due
}

// checkRoom fails if the hourly limit has no place for an event's host. A place that ends during a round is free only in
// the next, or it would go back to the host that had it, whose turn comes after those that wait.
func (hs *hookSender) checkRoom(e hook.Event, roundBegan time.Time) error {
	taken, overdue := 0, 0
	for host, at := range hs.counts(e.GetId()) {
		if isOwn := host == e.GetHost() && time.Since(at) < time.Hour; !isOwn && roundBegan.Sub(at) < time.Hour {
			if taken++; hs.overdue[host] {
				overdue++
			}
		}
	}
	if taken >= hs.HostsPerHour {
		return fmt.Errorf("the limit of %d hosts an hour is reached", hs.HostsPerHour)
	}
	if hs.begun[e.GetId()] && overdue >= max(1, hs.HostsPerHour/2) { // It may fail for good, as for a deleted node.
		return errors.New("the hook has failed for it for over an hour, and other such hosts have their half of the hourly limit")
	}
	return nil
}

func (hs *hookSender) deliver(ctx context.Context, e hook.Event, roundBegan time.Time) error {
	id, ownHost := e.GetId(), e.GetHost()
	if hs.server.machines.repairOf(id) != nil {
		return nil // It was repaired since this round began.
	}
	note := func(done bool) error {
		return hs.sent.append(ctx, hs.sent.end(), []*api.Delivery{{Verdict: id, Host: ownHost, Done: done, Target: hs.Target, Time: timestamppb.Now()}})
	}
	// Record the host against the rate limit before running the hook, because the node may die right
	// afterwards. That covers an hour of tries, and a host that is taken counts for an hour from then.
	if hs.HostsPerHour > 0 && !hook.IsRehearsal(e) && (!hs.begun[id] || time.Since(hs.counts(id)[ownHost]) >= time.Hour) {
		if err := hs.checkRoom(e, roundBegan); err != nil {
			return err
		}
		if err := note(false); err != nil {
			return err
		}
	}
	if err := hs.Tell(ctx, e); err != nil {
		return err
	}
	hs.server.Log.Info("event delivered", "hook", hs.Name, "id", id, "host", ownHost)
	return note(true)
}
