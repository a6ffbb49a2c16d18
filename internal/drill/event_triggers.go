package drill

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/drill/scenario"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// moment is something that has happened in a job, and that an event may be waiting for.
type moment struct {
	on                           string // "step", or a value of an event's `on`.
	job                          *job
	step                         int
	corruption, culprit, auditor string
}

// triggers passes moments to the events that wait for them. Whoever announces a moment is blocked until those
// events are staged, so a crash with on = "injected" really does come before the alarm.
type triggers struct {
	mu      sync.Mutex
	waiting []*trigger
}

// trigger is one event's wait for a moment.
type trigger struct {
	match   func(moment) bool
	arrived chan moment
	staged  chan struct{}
	release func()
}

// maxHold bounds how long an announcement blocks, in case the event has to wait for a leader or for another
// event.
const maxHold = time.Second

// expect registers a trigger for the first moment that match accepts.
func (t *triggers) expect(match func(moment) bool) *trigger {
	one := &trigger{match: match, arrived: make(chan moment, 1), staged: make(chan struct{})}
	one.release = sync.OnceFunc(func() { close(one.staged) })
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting = append(t.waiting, one)
	return one
}

// announce passes m to the triggers that match it, and blocks until their events are staged. It also blocks
// if a matching trigger has fired already and is still being staged, as for a second witness.
func (t *triggers) announce(m moment) {
	t.mu.Lock()
	t.waiting = slices.DeleteFunc(t.waiting, func(one *trigger) bool {
		select {
		case <-one.staged:
			return true
		default:
			return false
		}
	})
	matched := slices.DeleteFunc(slices.Clone(t.waiting), func(one *trigger) bool { return !one.match(m) })
	t.mu.Unlock()
	for _, one := range matched {
		select {
		case one.arrived <- m:
		default:
		}
	}
	for _, one := range matched {
		select {
		case <-one.staged:
		case <-time.After(maxHold):
			one.release()
		}
	}
}

func (t *trigger) wait(ctx context.Context) (moment, bool) {
	select {
	case m := <-t.arrived:
		return m, true
	case <-ctx.Done():
		return moment{}, false
	}
}

// pausesFor lists the kinds of output line after which the trainer must pause, so that e can be staged.
func pausesFor(e scenario.Event) []string {
	var kinds []string
	if e.On != "" {
		kinds = append(kinds, "injected") // So that the history has a fault before any replay of it.
	}
	if e.On == "alarm" {
		kinds = append(kinds, "alarm")
	}
	if e.On == "replay_started" || wantsAuditor(e) {
		kinds = append(kinds, "replay_started")
	}
	if e.On == "first_replay_done" {
		kinds = append(kinds, "replayed")
	}
	return kinds
}

func wantsAuditor(e scenario.Event) bool {
	return slices.ContainsFunc(e.Targets(), func(t scenario.Target) bool { return t.Class == scenario.Auditor })
}

// isTriggerFor reports whether m is the moment that e's `on` and `of` describe. A single node sends no
// proposals that the drill could see, so there the acknowledgement stands in for the proposal.
func (m moment) isTriggerFor(e scenario.Event) bool {
	if m.on != e.On && (m.on != "verdict_acked" || e.On != "verdict_proposed") || !m.job.Is(e.Run) {
		return false
	}
	if m.on == "injected" {
		return e.Of == "" || e.Of == m.corruption
	}
	return e.Of == "" || m.job.culprit(e.Of, m.culprit) != ""
}

// culprit returns the chip that corruption id most recently began to strike; an empty id means any
// corruption. If chip is not empty, only that chip is considered. It returns "" if there is none.
func (j *job) culprit(id, chip string) string {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, f := range slices.Backward(j.faults) {
		if (id == "" || f.corruption == id) && (chip == "" || f.chip == chip) {
			return f.chip
		}
	}
	return ""
}

// spotProposals looks for a verdict in the bytes that pass between nodes. The first time that one appears,
// the leader has proposed it and no other node has it yet.
func (d *drill) spotProposals(data []byte) {
	if !d.built.Load() || !slices.ContainsFunc(d.scenario.Events, func(e scenario.Event) bool { return e.On == "verdict_proposed" }) {
		return
	}
	for _, j := range d.jobs {
		for _, f := range j.unnamedFaults() {
			fields, _ := proto.Marshal(&pb.Verdict{Host: scenario.HostOf(f.chip), Chip: f.chip})
			if bytes.Contains(data, fields) && bytes.Contains(data, []byte(j.ID)) {
				d.triggers.announce(moment{on: "verdict_proposed", job: j, culprit: f.chip})
			}
		}
	}
}
