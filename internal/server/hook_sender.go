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
	"github.com/replayaudit/replayaudit/internal/ledger"
)

const (
	hookPause    = 200 * time.Millisecond
	maxHookPause = 30 * time.Second
)

// hookSender delivers each verdict to one hook, at least once. It records deliveries in the ledger, so that
// the next leader carries on where this one stopped, and the hook's rate limit holds across nodes.
type hookSender struct {
	hook.Hook
	server  *server
	waiting atomic.Int64 // verdicts not yet delivered, for the metrics

	// Only run's goroutine touches these.
	sent      stream[*api.Delivery]
	begun     map[string]bool      // by verdict
	done      map[string]bool      // by verdict
	countedAt map[string]time.Time // by host
}

func (s *server) newHookSender(h hook.Hook) *hookSender {
	hs := &hookSender{Hook: h, server: s, begun: map[string]bool{}, done: map[string]bool{}, countedAt: map[string]time.Time{}}
	hs.sent.ledger, hs.sent.name = s.ledger, sentPrefix+h.Name
	hs.sent.apply = func(d *api.Delivery) {
		hs.begun[d.Verdict], hs.countedAt[d.Host] = true, d.Time.AsTime()
		if d.Done {
			hs.done[d.Verdict] = true
		}
	}
	return hs
}

// run delivers verdicts whenever this node is the leader, and backs off while the hook fails.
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

// round tries every verdict that is due, so that one that the hook refuses does not hold up the others.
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
	for _, v := range hs.due() {
		if err := hs.deliver(ctx, v); err != nil {
			failure = fmt.Errorf("%s on %s: %w", v.Chip, v.Host, err)
		} else {
			hs.waiting.Add(-1)
		}
	}
	return failure
}

// due lists the unrepaired verdicts that have not been delivered.
func (hs *hookSender) due() (due []*api.Verdict) {
	for _, v := range hs.server.machines.standingVerdicts() {
		if !hs.done[v.Id] {
			due = append(due, v)
		}
	}
	// Hosts that the hook keeps refusing must not take the next hour's places too.
	slices.SortStableFunc(due, func(a, b *api.Verdict) int { return hs.countedAt[a.Host].Compare(hs.countedAt[b.Host]) })
	hs.waiting.Store(int64(len(due)))
	return due
}

func (hs *hookSender) deliver(ctx context.Context, v *api.Verdict) error {
	if hs.server.machines.repairOf(v) != nil {
		return nil // It was repaired since this round began.
	}
	note := func(done bool) error {
		return hs.sent.append(ctx, hs.sent.end(), []*api.Delivery{{Verdict: v.Id, Host: v.Host, Done: done, Time: timestamppb.Now()}})
	}
	// Record the host against the rate limit before running the hook, because the node may die right
	// afterwards. That covers an hour of tries, and a host that is taken counts for an hour from then.
	if hs.HostsPerHour > 0 && (!hs.begun[v.Id] || time.Since(hs.countedAt[v.Host]) >= time.Hour) {
		others := 0
		for host, at := range hs.countedAt {
			if host != v.Host && time.Since(at) < time.Hour {
				others++
			}
		}
		if others >= hs.HostsPerHour {
			return fmt.Errorf("the limit of %d hosts an hour is reached", hs.HostsPerHour)
		}
		if err := note(false); err != nil {
			return err
		}
	}
	if err := hs.Tell(ctx, v); err != nil {
		return err
	}
	hs.server.Log.Info("verdict delivered", "hook", hs.Name, "verdict", v.Id, "host", v.Host)
	return note(true)
}
