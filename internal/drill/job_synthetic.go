package drill

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/network"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/drill/synthetic"
)

// syntheticJob is a job of a synthetic drill. A fault of one of its hosts pauses it between steps.
type syntheticJob struct {
	*synthetic.Job
	// preloaded has the lines of its history up to start_step. It is cleared once the job goes on from there.
	preloaded []history.Record
	waiting   atomic.Int64 // How many faults it is waiting to have healed.
	peerLost  atomic.Bool
}

func (j *job) makeSynthetic() {
	j.synthetic = &syntheticJob{Job: synthetic.NewJob(j.drill.scenario, j.Run, j.path("checkpoints"), j.drill.fleet)}
	j.synthetic.OnLine = func(r history.Record, convicted []string) {
		j.handleLine(j.hosts[0].workers[0], line{Record: r, Convicted: convicted})
	}
}

func (j *job) slotNumbers() []int {
	return each(j.activeHosts(), func(h *host) int { return h.number })
}

// startFleet preloads the ledger and starts the synthetic hosts. It runs before the history's clock starts.
func (d *drill) startFleet(ctx context.Context) error {
	if d.fleet == nil {
		return nil
	}
	d.console.println("The hosts are synthetic. This shows what the service can carry, and nothing about detection.")
	service, err := client.New(d.cluster.addresses())
	for _, j := range d.jobs {
		if err == nil && j.StartStep > 0 {
			j.synthetic.preloaded, err = j.synthetic.Preload(ctx, j.slotNumbers(), service)
		}
	}
	if err != nil {
		return err
	}
	nodes := each(d.cluster.nodes, func(n *node) synthetic.Node { return synthetic.Node{Name: n.name, Address: n.address} })
	command := process.Command{Args: []string{d.Binary, "generated-hosts"}, Log: d.logPath("hosts"), Env: []string{"GOMAXPROCS=4", "GOGC=200"}}
	if d.Credential != nil {
		d.fleet.Credentials = filepath.Dir(filepath.Clean(d.Credential.Dir))
	}
	return d.fleet.Start(ctx, command, nodes, d.scenario.Seed)
}

func (j *job) recordPreloaded() {
	if j.synthetic != nil {
		for _, r := range j.synthetic.preloaded {
			j.synthetic.OnLine(r, nil)
		}
	}
}

// generate is launch for a synthetic job.
func (j *job) generate(ctx context.Context, resume string) (result outcome, detail string) {
	g := j.synthetic
	defer j.killWorkers()
	joined := g.preloaded != nil
	if g.preloaded = nil; joined {
		g.Wake()
	} else if err := g.Load(resume); err != nil {
		return refused, err.Error()
	}
	for ctx.Err() == nil {
		var halted bool
		var err error
		switch {
		case locked(j, func() bool { return j.restartRequest != nil }):
			return restartRequested, ""
		case g.peerLost.Swap(false) && joined:
			if joined = false; j.OnWorkerLoss != "rejoin" {
				return lost, ""
			}
		case g.waiting.Load() > 0:
			process.Sleep(ctx, 10*time.Millisecond)
			g.Wake()
		case !joined:
			joined, err = true, g.Join(j.slotNumbers())
		case g.Done():
			g.Finish()
			return finished, ""
		default:
			halted, err = g.Step(ctx)
			halted = halted || locked(j, j.mustEvict)
		}
		if err != nil && ctx.Err() == nil {
			return void, err.Error()
		} else if halted {
			return stopped, ""
		}
	}
	return running, ""
}

// strikeSynthetic is strikeMachines for synthetic hosts.
func (e *event) strikeSynthetic(s *occurrence, machines []machine) error {
	if !slices.Contains([]string{"crash", "stall", "power_loss", "disk_loss"}, e.Kind) {
		return errors.New("a synthetic host has no disk and no clock")
	}
	permanent := e.losesHosts()
	for _, j := range e.drill.jobs {
		var replaced, returning []int
		struck, working := false, map[*host]bool{}
		for _, h := range j.activeHosts() {
			working[h] = true
		}
		for _, m := range machines {
			if struck = struck || m.job == j && working[m.host]; m.job != j || m.chip != "" {
				continue
			}
			if permanent && j.replace(m.host) {
				replaced = append(replaced, m.host.number)
			} else {
				returning = append(returning, m.host.number)
			}
		}
		e.drill.fleet.Down(j.ID, replaced, true)
		s.undos = append(s.undos, e.drill.fleet.Down(j.ID, returning, permanent || e.Kind == "disk_loss"))
		if g := j.synthetic; struck {
			g.waiting.Add(1)
			g.peerLost.CompareAndSwap(false, e.Kind != "stall")
			s.undos = append(s.undos, func() { g.waiting.Add(-1) })
		}
	}
	return nil
}

func (e *event) redeliverSynthetic(v victims) error {
	struck := map[string]bool{}
	for _, m := range v.machines {
		struck[m.netName], struck[""] = true, struck[""] || m.node != nil
	}
	from := func(run string, host int) bool { return struck[""] || struck[fmt.Sprintf("%s/h%d", run, host)] }
	return e.drill.fleet.Redeliver(e.selection(v), from, e.rng)
}

// disturb starts a network fault, both in the drill's proxies and in synthetic hosts.
func (d *drill) disturb(s *occurrence, rule network.Rule) {
	s.undos = append(s.undos, d.network.Add(rule.Fault()))
	if d.fleet != nil {
		s.undos = append(s.undos, d.fleet.Disturb(rule))
	}
}
