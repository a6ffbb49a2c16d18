package server

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/hook"
)

const (
	courierPause    = 200 * time.Millisecond
	maxCourierPause = 30 * time.Second
)

// courier tells one hook of each verdict at least once. What has been delivered is in the ledger,
// so whichever node judges next carries on, and the hook's limit holds across nodes.
type courier struct {
	hook.Hook
	server  *server
	waiting atomic.Int64

	// Only run's goroutine touches these.
	sent    stream[*api.Delivery]
	begun   map[string]bool      // by verdict
	done    map[string]bool      // by verdict
	begunAt map[string]time.Time // by host
}

func (s *server) newCourier(h hook.Hook) *courier {
	c := &courier{Hook: h, server: s, begun: map[string]bool{}, done: map[string]bool{}, begunAt: map[string]time.Time{}}
	c.sent.ledger, c.sent.name = s.ledger, sentPrefix+h.Name
	c.sent.apply = func(d *api.Delivery) {
		if d.Done {
			c.done[d.Verdict] = true
		} else {
			c.begun[d.Verdict], c.begunAt[d.Host] = true, d.Time.AsTime()
		}
	}
	return c
}

func (c *courier) run(ctx context.Context) {
	for pause := courierPause; ; {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
		if l := c.server.leader.Load(); !l.here {
			c.waiting.Store(0)
			pause = courierPause
		} else if err := c.round(l.reign); err != nil {
			pause = min(2*pause, maxCourierPause)
			c.server.Log.Warn("verdicts are waiting for a hook", "hook", c.Name, "waiting", c.waiting.Load(), "error", err, "retry_in", pause)
		} else {
			pause = courierPause
		}
	}
}

// round tries every verdict that is due, so that one which the hook refuses holds up no other.
func (c *courier) round(ctx context.Context) (failure error) {
	due := c.due()
	if len(due) == 0 {
		return nil
	}
	if stale, err := c.server.barrier(ctx); stale || err != nil {
		return errors.New(c.server.problem())
	}
	reading, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	head, err := c.server.ledger.Head(reading, c.sent.name)
	if err == nil {
		err = c.sent.readUpTo(ctx, head)
	}
	if err != nil {
		return err
	}
	for _, v := range c.due() {
		if err := c.deliver(ctx, v); err != nil {
			failure = fmt.Errorf("%s on %s: %w", v.Chip, v.Host, err)
		} else {
			c.waiting.Add(-1)
		}
	}
	return failure
}

func (c *courier) due() (due []*api.Verdict) {
	for _, v := range c.server.machines.standingVerdicts() {
		if !c.done[v.Id] {
			due = append(due, v)
		}
	}
	c.waiting.Store(int64(len(due)))
	return due
}

func (c *courier) deliver(ctx context.Context, v *api.Verdict) error {
	if c.server.machines.repairOf(v) != nil {
		return nil // A round can be long.
	}
	note := func(done bool) error {
		return c.sent.append(ctx, c.sent.end(), []*api.Delivery{{Verdict: v.Id, Host: v.Host, Done: done, Time: timestamppb.Now()}})
	}
	// A host counts against the limit before the hook runs, since a node may die right after it.
	if c.HostsPerHour > 0 && !c.begun[v.Id] {
		others := 0
		for host, at := range c.begunAt {
			if host != v.Host && time.Since(at) < time.Hour {
				others++
			}
		}
		if others >= c.HostsPerHour {
			return fmt.Errorf("the limit of %d hosts an hour is reached", c.HostsPerHour)
		}
		if err := note(false); err != nil {
			return err
		}
	}
	if err := c.Tell(ctx, v); err != nil {
		return err
	}
	c.server.Log.Info("verdict delivered", "hook", c.Name, "verdict", v.Id, "host", v.Host)
	return note(true)
}
