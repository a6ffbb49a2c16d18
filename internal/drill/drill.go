// Package drill starts a real cluster, trains under it, stages a scenario's faults, and checks what
// happened against the promises. The product never sees the scenario or the injector's log.
//
// A drill has one cluster, a job for each [[run]] and an event for each [[event]], and the files are
// named after these three. They write the history, which is all that the summary's check reads.
package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/network"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/drill/readers"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
	"github.com/replayaudit/replayaudit/internal/drill/synthetic"
)

// Options says where a drill finds its programs and leaves its results.
type Options struct {
	Out    string    // The folder for history.jsonl, summary.json and the machines' disks and logs.
	Binary string    // The replayaudit command. Python is looked for beside it.
	Story  io.Writer // What happens is told here as it happens.
	// Service, as HOST:PORT,..., is a running cluster to use. The drill cannot strike its nodes.
	Service string
	// Credential is what the drill's own clients show to that cluster, if it wants TLS. Synthetic hosts
	// take theirs from the folders beside it.
	Credential *credential.Credential
	// Only, unless empty, lists the runs to play and maybe "reads", so that machines can share a load.
	Only []string
	// Stay keeps the service up after the summary, to be looked at, until the context ends.
	Stay bool
}

type drill struct {
	Options
	scenario *scenario.Scenario
	network  *network.Network
	cluster  *cluster
	jobs     []*job
	fleet    *synthetic.Fleet // Nil unless the hosts are synthetic.
	history  *history.Writer
	story    story
	cues     cues
	late     time.Duration

	// powered ends when the machines are to be switched off; machines then waits for them.
	powered  context.Context
	machines sync.WaitGroup
	// trained ends once every job has.
	trained context.Context
	// busy counts the events and readers that the drain has to wait for; stirred counts all so far.
	busy, stirred atomic.Int64
}

// Run plays a scenario. An error means that the drill could not run, or was interrupted.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*Summary, error) {
	began := time.Now()
	d := &drill{Options: options, scenario: s, story: story{out: options.Story}}
	trainers, err := trainersFor(s, options.Binary)
	if err != nil {
		return nil, err
	}
	lock, err := d.claimFolder()
	if err != nil {
		return nil, err
	}
	defer lock.Close()

	d.network = network.New(s.Draws("network"))
	defer d.network.Close()
	powered, switchOff := context.WithCancel(context.Background())
	d.powered = powered
	if s.Mode == "synthetic" {
		d.fleet = &synthetic.Fleet{}
		d.machines.Go(func() { <-powered.Done(); d.fleet.Stop() })
	}
	shutDown := func() { switchOff(); d.machines.Wait() }
	defer shutDown()

	d.story.say("%s: %s", s.Name, s.Purpose)
	if err := d.build(trainers); err != nil {
		return nil, err
	}
	if err := d.cluster.start(ctx); err != nil {
		return nil, err
	}
	if err := d.startFleet(ctx); err != nil {
		return nil, err
	}
	if d.history, err = history.Create(filepath.Join(d.Out, "history.jsonl")); err != nil {
		return nil, err
	}
	d.story.setClock(d.history.Now)
	d.story.tell("", "the service is up on %s", d.cluster.addresses())
	d.story.tell("", "the dashboard is at %s", d.cluster.dashboard())
	for _, j := range d.jobs {
		j.recordPreloaded()
	}
	defer time.AfterFunc(s.TimeLimit.Duration(), d.leaveOwnStacks).Stop()
	timedOut, failure := d.play(ctx)
	if timedOut && !d.Stay {
		leaveStacks(slices.Concat(each(d.allMachines(), func(m machine) []*process.Program { return m.programs })...))
	}
	if failure == nil && d.fleet != nil {
		failure = d.fleet.Err()
	}
	if !d.Stay {
		shutDown()
	}
	if err := d.history.Close(); err != nil {
		return nil, err
	}
	if ctx.Err() != nil {
		return nil, errors.New("interrupted")
	}
	summary, err := d.summarize(time.Since(began), timedOut)
	if err != nil || failure != nil && len(summary.Violations) == 0 {
		return nil, errors.Join(failure, err)
	}
	d.story.say("\n%s  history: %s", summary, filepath.Join(d.Out, "history.jsonl"))
	if d.Stay {
		d.story.say("\nThe dashboard stays up at %s until you press Ctrl-C.\nFor the other commands: export REPLAYAUDIT_SERVICE=%s", d.cluster.dashboard(), d.cluster.addresses())
		<-ctx.Done()
	}
	return summary, nil
}

// claimFolder clears what an earlier drill left in the output folder, and nothing else.
func (d *drill) claimFolder() (lock *os.File, err error) {
	if d.Out, err = filepath.Abs(d.Out); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(d.Out, 0o755); err != nil {
		return nil, err
	}
	if lock, err = os.OpenFile(filepath.Join(d.Out, "drill.lock"), os.O_CREATE|os.O_RDWR, 0o644); err != nil {
		return nil, err
	}
	if syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		err = fmt.Errorf("another drill is using %s; give this one another --out", d.Out)
	}
	for _, name := range []string{"history.jsonl", "summary.json", "drill-disks", "drill-logs"} {
		if err == nil {
			err = os.RemoveAll(filepath.Join(d.Out, name))
		}
	}
	if err == nil {
		err = os.Mkdir(filepath.Join(d.Out, "drill-logs"), 0o755)
	}
	if err != nil {
		lock.Close()
	}
	return lock, err
}

func (d *drill) diskPath(names ...string) string {
	return filepath.Join(d.Out, "drill-disks", filepath.Join(names...))
}

func (d *drill) logPath(name string) string { return filepath.Join(d.Out, "drill-logs", name+".log") }

func (d *drill) build(trainers []trainer) (err error) {
	if d.Credential != nil && (d.fleet == nil || slices.ContainsFunc(d.scenario.Runs, func(r scenario.Run) bool { return r.StartStep > 0 })) {
		return errors.New("only a synthetic drill without start_step can use a credential")
	}
	for _, name := range d.Only {
		if name != "reads" && len(d.scenario.RunsOf(name)) == 0 {
			return fmt.Errorf("--only takes the ids of runs, and reads; %q is neither", name)
		}
	}
	if d.cluster, err = newCluster(d); err != nil {
		return err
	}
	for i, run := range d.scenario.Runs {
		if len(d.Only) > 0 && !slices.ContainsFunc(d.Only, run.Is) {
			continue
		}
		j, err := newJob(d, run, trainers[i])
		if err != nil {
			return err
		}
		d.jobs = append(d.jobs, j)
	}
	return nil
}

// keep runs a node or an agent until the drill ends.
func (d *drill) keep(name string, program *process.Program, args ...string) {
	command := process.Command{Args: append([]string{d.Binary}, args...), Log: d.logPath(name)}
	d.machines.Go(func() {
		program.Keep(d.powered, command, func(code int, err error) {
			if err == nil {
				err = fmt.Errorf("exit code %d; see %s", code, command.Log)
			}
			d.story.note(name, "%s ended by itself and is restarted: %v", name, err)
		})
	})
}

// play trains, stages the events, waits for quiet, and reads the final answers.
func (d *drill) play(ctx context.Context) (timedOut bool, failure error) {
	live, end := context.WithTimeout(ctx, d.scenario.TimeLimit.Duration())
	defer end()
	trained, endTraining := context.WithCancel(live)
	defer endTraining()
	d.trained = trained
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()

	var watchers, events, jobs sync.WaitGroup
	watchers.Go(func() { d.showProgress(watching) })
	watchers.Go(func() { d.cluster.watchMemory(watching) })
	watchers.Go(func() { d.watchLateness(watching) })
	d.cluster.watchLeader(watching, &watchers)
	for i, e := range d.scenario.Events {
		if slices.ContainsFunc(d.jobs, func(j *job) bool { return j.Is(e.Run) }) {
			events.Go(d.prepareEvent(live, i))
		}
	}
	for i := range d.scenario.Reads {
		if len(d.Only) > 0 && !slices.Contains(d.Only, "reads") {
			break
		}
		done := d.occupy()
		events.Go(func() { defer done(); d.read(live, i) })
	}
	failures := make([]error, len(d.jobs))
	for i, j := range d.jobs {
		for _, n := range d.cluster.nodes {
			watchers.Go(func() { j.poll(watching, n) })
		}
		jobs.Go(func() { failures[i] = j.run(live) })
	}
	jobs.Wait()
	endTraining()
	if failure = errors.Join(failures...); failure != nil {
		end()
	}

	d.drain(live)
	timedOut = errors.Is(live.Err(), context.DeadlineExceeded)
	end()
	events.Wait()
	if timedOut {
		d.story.note("", "the time limit of %v s was reached; the logs in drill-logs end with every process's stacks", d.scenario.TimeLimit)
		process.Sleep(ctx, d.scenario.Drain.Duration())
	}
	stopWatching()
	watchers.Wait()
	for _, j := range d.jobs {
		watchers.Go(func() { j.readFinalAnswers(ctx) })
	}
	watchers.Wait()
	return timedOut, failure
}

// drain waits until no event or reader has been at work for the scenario's quiet time.
func (d *drill) drain(ctx context.Context) {
	for stirred := int64(-1); stirred != d.stirred.Load() && ctx.Err() == nil; {
		for d.busy.Load() > 0 && process.Sleep(ctx, 20*time.Millisecond) {
		}
		stirred = d.stirred.Load()
		process.Sleep(ctx, d.scenario.Drain.Duration())
	}
}

// occupy holds the drain back until done is called.
func (d *drill) occupy() (done func()) {
	d.busy.Add(1)
	d.stirred.Add(1)
	return sync.OnceFunc(func() { d.busy.Add(-1) })
}

// sleepUntil waits for a time on the history's clock.
func (d *drill) sleepUntil(ctx context.Context, t scenario.Seconds) bool {
	return process.Sleep(ctx, (t - scenario.Seconds(d.history.Now())).Duration())
}

func (d *drill) read(ctx context.Context, index int) {
	table := d.scenario.Reads[index]
	d.sleepUntil(ctx, table.At)
	ctx, cancel := context.WithTimeout(ctx, table.For.Duration())
	defer cancel()
	if table.For == 0 {
		ctx = d.trained
	}
	var nodes []readers.Node
	for _, n := range d.cluster.nodes {
		reaches := func(other string) bool { return d.network.Joins(n.name, other) }
		nodes = append(nodes, readers.Node{Name: n.name, Address: n.address, Credential: d.Credential, Reaches: reaches})
	}
	r := readers.Run(ctx, d.scenario, index, nodes, d.history)
	d.story.tell("", "%d reads of %s, %d failed and %d stale; half within %.1f ms, 99%% within %.1f ms, all within %.0f ms",
		r.Count, r.Query, r.Errors, r.Stale, r.P50Ms, r.P99Ms, r.MaxMs)
}
