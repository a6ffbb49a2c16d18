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

// moment is something in a job that an event may be waiting for.
type moment struct {
	on                           string // "step", or a value of an event's `on`.
	job                          *job
	step                         int
	corruption, culprit, auditor string
}

// cues hands moments to the events that wait for them. Whoever announces a moment is held until
// those events are staged, so a crash "on injected" does come before the alarm.
type cues struct {
	mu      sync.Mutex
	waiting []*cue
}

type cue struct {
	match   func(moment) bool
	arrived chan moment
	staged  chan struct{}
	release func()
}

// maxHold bounds the hold, for an event that has to wait for a leader or for another event.
const maxHold = time.Second

func (c *cues) expect(match func(moment) bool) *cue {
	one := &cue{match: match, arrived: make(chan moment, 1), staged: make(chan struct{})}
	one.release = sync.OnceFunc(func() { close(one.staged) })
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting = append(c.waiting, one)
	return one
}

// announce also holds a second moment that matches a cue in progress, such as the other witness.
func (c *cues) announce(m moment) {
	c.mu.Lock()
	c.waiting = slices.DeleteFunc(c.waiting, func(one *cue) bool {
		select {
		case <-one.staged:
			return true
		default:
			return false
		}
	})
	matched := slices.DeleteFunc(slices.Clone(c.waiting), func(one *cue) bool { return !one.match(m) })
	c.mu.Unlock()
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

func (c *cue) wait(ctx context.Context) (moment, bool) {
	select {
	case m := <-c.arrived:
		return m, true
	case <-ctx.Done():
		return moment{}, false
	}
}

// pausesFor lists the trainer's lines after which it has to wait for e.
func pausesFor(e scenario.Event) []string {
	var kinds []string
	if e.On != "" {
		kinds = append(kinds, "injected") // So that no replay is heard of before its fault.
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

// isCueFor tells whether m is the moment that e's `on` and `of` describe. A single node sends its
// proposals to nobody, so there the acknowledgement has to stand in for the proposal.
func (m moment) isCueFor(e scenario.Event) bool {
	if m.on != e.On && (m.on != "verdict_acked" || e.On != "verdict_proposed") || !m.job.Is(e.Run) {
		return false
	}
	if m.on == "injected" {
		return e.Of == "" || e.Of == m.corruption
	}
	return e.Of == "" || m.job.culprit(e.Of, m.culprit) != ""
}

// culprit returns the chip that a corruption, or any if id is empty, most recently began to strike.
// A chip that is given is returned only if the corruption struck it.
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

// spotProposals looks for a verdict in the bytes between nodes. The first time that one shows, the
// leader has proposed it and no other node has it yet.
func (d *drill) spotProposals(data []byte) {
	if !slices.ContainsFunc(d.scenario.Events, func(e scenario.Event) bool { return e.On == "verdict_proposed" }) {
		return
	}
	for _, j := range d.jobs {
		for _, f := range j.unnamedFaults() {
			fields, _ := proto.Marshal(&pb.Verdict{Host: scenario.HostOf(f.chip), Chip: f.chip})
			if bytes.Contains(data, fields) && bytes.Contains(data, []byte(j.ID)) {
				d.cues.announce(moment{on: "verdict_proposed", job: j, culprit: f.chip})
			}
		}
	}
}
