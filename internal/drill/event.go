package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
)

// event is the running state of one [[event]] table.
type event struct {
	scenario.Event
	drill  *drill
	index  int
	jobs   []*job
	rng    *rand.Rand
	moment moment // What triggered it.
	heals  sync.WaitGroup
}

// occurrence is one time that an event happens: its record in the history, and what heals it.
type occurrence struct {
	record history.Record
	undos  []func()
}

func (s *occurrence) undo() {
	for _, undo := range slices.Backward(s.undos) {
		undo()
	}
}

const (
	// turnTimeout is how long an event waits for a leader, or for its turn to take a node out.
	turnTimeout = 60 * time.Second
	// rejoinTimeout is how long the drill waits for a node to serve again after a heal.
	rejoinTimeout = 45 * time.Second
)

// prepareEvent registers an event's trigger before any job starts, and returns the function that plays the
// event.
func (d *drill) prepareEvent(ctx context.Context, index int) func() {
	e := &event{Event: d.scenario.Events[index], drill: d, index: index, rng: d.scenario.Rand(fmt.Sprint("event ", index))}
	e.jobs = slices.DeleteFunc(slices.Clone(d.jobs), func(j *job) bool { return !j.Is(e.Run) })
	if e.Kind == "data_anomaly" {
		done := d.holdDrain()
		return func() { defer done(); e.recordAnomalies() }
	}
	var awaited *trigger
	done := func() {}
	switch {
	case e.On != "":
		awaited = d.triggers.expect(func(m moment) bool { return m.isTriggerFor(e.Event) })
	case e.AtStep != nil && *e.AtStep > 0:
		awaited = d.triggers.expect(func(m moment) bool { return m.on == "step" && m.step >= *e.AtStep && m.job.Is(e.Run) })
	default:
		done = d.holdDrain()
	}
	return func() {
		if e.Kind == "disk_old" {
			e.heals.Go(func() { e.copyDisks(ctx) })
		}
		release, happened := func() {}, true
		if awaited != nil {
			if e.moment, happened = awaited.wait(ctx); happened {
				done = d.holdDrain()
			}
			release = awaited.release
		}
		if happened {
			e.play(ctx, release)
		} else {
			e.skip(errors.New("what it waits for never happened"))
		}
		release()
		e.heals.Wait()
		done()
	}
}

// play stages each occurrence of the event. release unblocks whatever triggered it.
func (e *event) play(ctx context.Context, release func()) {
	if e.At != nil || e.Delay > 0 || e.Every > 0 {
		release()
	}
	if e.At != nil {
		e.drill.sleepUntil(ctx, *e.At)
	}
	if e.Every == 0 {
		if e.Delay > 0 {
			process.Sleep(ctx, e.Delay.Duration())
		}
		e.occur(ctx, ctx, release)
		return
	}
	process.Sleep(ctx, e.Delay.Duration())
	period := e.drill.trained
	if e.Until > 0 {
		var cancel func()
		period, cancel = context.WithTimeout(ctx, (e.Until - scenario.Seconds(e.drill.history.Now())).Duration())
		defer cancel()
	}
	passed := func(j *job) bool { return locked(j, func() bool { return j.highest >= e.UntilStep || j.ended != "" }) }
	gaps, occurred := e.drill.scenario.Rand(fmt.Sprint("gaps ", e.index)), false
	for process.Sleep(period, (e.Every * scenario.Seconds(gaps.ExpFloat64())).Duration()) {
		if e.UntilStep > 0 && !slices.ContainsFunc(e.jobs, func(j *job) bool { return !passed(j) }) {
			break
		}
		e.occur(ctx, period, release)
		occurred = true
	}
	if !occurred {
		e.skip(errors.New("its period ended before the first time that was drawn"))
	}
}

func (e *event) skip(why error) {
	e.drill.history.Add(history.Record{Kind: "event", Run: e.Run, Event: e.Kind, Target: e.Target.Text, Skipped: why.Error()})
	e.drill.console.logf("skip", "skipped %s: %v", strings.TrimSpace(e.Kind+" "+e.Target.Text), why)
}

// occur stages the event once, provided that period has not ended, and schedules its healing.
func (e *event) occur(ctx, period context.Context, release func()) {
	d := e.drill
	if period.Err() != nil {
		e.skip(errors.New("the drill ended first"))
		return
	}
	if wantsAuditor(e.Event) && e.auditor() == "" {
		witness := d.triggers.expect(func(m moment) bool { return m.on == "replay_started" && m.job.Is(e.Run) })
		defer witness.release()
		release()
		m, _ := witness.wait(d.trained)
		e.moment.job, e.moment.auditor = cmp.Or(m.job, e.moment.job), m.auditor
	}
	if d.Service != "" && slices.ContainsFunc(e.Targets(), func(t scenario.Target) bool { return t.Class == scenario.Node }) {
		e.skip(errors.New("the nodes are not the drill's own"))
		return
	}
	v, out, endOutage, err := e.takeTurn(period)
	if err != nil {
		e.skip(err)
		return
	}
	s := &occurrence{record: history.Record{Kind: "event", Run: e.Run, Event: e.Kind, Target: e.Target.Text, Struck: v.names(), On: e.moment.on}}
	if err := e.stage(period, s, v, release); err != nil {
		s.undo()
		endOutage()
		e.skip(err)
		return
	}
	d.history.Add(s.record)
	if s.record.RuinsLedger(d.cluster.names()) {
		d.console.note("ruin", "%s struck more than a minority of the ledger; what was acknowledged before it is not promised after it", e.Kind)
	}
	d.console.logf("event "+e.Kind, "event: %s %s %s", e.Kind, brief(s.record.Struck), s.record.Path)
	release()
	if len(s.undos) == 0 || out.permanent {
		return
	}
	e.heals.Go(func() {
		defer endOutage()
		process.Sleep(ctx, e.duration())
		s.undo()
		s.record.Kind = "healed"
		d.history.Add(s.record)
		d.console.logf("heal "+e.Kind, "healed: %s %s", e.Kind, brief(s.record.Struck))
		d.awaitServing(ctx, out.nodes)
	})
}

// takeTurn chooses the victims, and waits until taking them out is allowed (see cluster.begin).
func (e *event) takeTurn(ctx context.Context) (v victims, out *outage, end func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, turnTimeout)
	defer cancel()
	for {
		if v, err = e.resolveTargets(); err == nil {
			out = &outage{nodes: e.disabled(v), random: e.IsRandom(), permanent: e.isPermanent(v)}
			if end, ok := e.drill.cluster.begin(out); ok {
				return v, out, end, nil
			}
			err = errMajority
		}
		if err != errMajority && err != errNoLeader || !process.Sleep(ctx, 50*time.Millisecond) {
			return v, nil, nil, err
		}
	}
}

var (
	errMajority = errors.New("it would have taken a majority down along with another event")
	errNoLeader = errors.New("there was no leader")
)

// isPermanent reports whether the event never heals. Even without for_s, a node that lost its disk comes
// back, and the scheduler still replaces a worker that has died or hangs.
func (e *event) isPermanent(v victims) bool {
	switch e.Kind {
	case "disk_loss", "disk_old", "disk_rot":
		return false
	case "crash", "power_loss", "stall":
		return e.isOpenEnded() && len(v.machines) > 0 && v.machines[0].node != nil
	}
	return e.isOpenEnded()
}

// isOpenEnded reports whether the scenario gives the event no duration.
func (e *event) isOpenEnded() bool { return e.For == nil && e.Every == 0 }

// losesHosts reports whether a host that the event strikes is gone for good, and is replaced by a spare.
func (e *event) losesHosts() bool {
	return e.isOpenEnded() && (e.Kind == "crash" || e.Kind == "power_loss")
}

func (e *event) duration() time.Duration {
	switch {
	case e.For != nil:
		return e.For.Duration()
	case e.Kind == "stall":
		return 10 * time.Second
	}
	return time.Second
}

// stage applies the event's fault, and adds to s what undoes it.
func (e *event) stage(ctx context.Context, s *occurrence, v victims, release func()) error {
	switch e.Kind {
	case "partition", "net_noise", "drop_evidence":
		e.drill.disturb(s, e.networkRule(v))
		return nil
	case "redeliver":
		return e.redeliver(ctx, v)
	case "rollback", "remap_ranks":
		return e.restartJob(s)
	case "checkpoint_torn", "checkpoint_rot", "checkpoint_delete":
		return e.damageCheckpoint(s, release)
	case "storage_hang":
		return e.hangStorage(s)
	}
	return e.strikeMachines(s, v.machines)
}

// awaitServing records how long each node takes to give an up-to-date answer again.
func (d *drill) awaitServing(ctx context.Context, nodes []*node) {
	healed := d.history.Now()
	waiting, cancel := context.WithTimeout(ctx, rejoinTimeout)
	defer cancel()
	for _, n := range nodes {
		for !d.cluster.servedSince(n, healed) && d.cluster.mayServe(n) && process.Sleep(waiting, 20*time.Millisecond) {
		}
		r := history.Record{Kind: "serving", Node: n.name, WallS: d.history.Now() - healed}
		if d.cluster.servedSince(n, healed) {
			d.history.Add(r)
		} else if d.cluster.mayServe(n) && ctx.Err() == nil {
			r.Error = "not yet"
			d.history.Add(r)
			d.console.note(n.name+" serving", "%s does not serve %.0f s after a heal", n.name, r.WallS)
		}
	}
}
