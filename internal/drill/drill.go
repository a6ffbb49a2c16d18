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
	Output io.Writer // Where progress is printed.
	// Service, as HOST:PORT,..., is a running cluster to use instead of starting one. Events that target its
	// nodes are skipped.
	Service string
	// Credential is what the drill's own clients show to that cluster, if it wants TLS. Synthetic hosts
	// take theirs from the folders beside it.
	Credential *credential.Credential
	// Only, unless empty, lists the runs to play, and "reads" to include the readers. It lets several
	// machines share one scenario's load.
	Only []string
	// Stay keeps the service running after the summary, until the context ends.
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
	console  console
	triggers triggers
	late     time.Duration

	// machinesCtx is cancelled to stop the nodes, agents and hosts. machines then waits for them.
	machinesCtx context.Context
	machines    sync.WaitGroup
	// trained is cancelled once every job has ended.
	trained context.Context
	// busy counts the events and readers that drain has to wait for. everBusy counts all that ever began.
	busy, everBusy atomic.Int64
	// built is set once jobs is complete. The proxies listen sooner, on ports that another drill may still call.
	built atomic.Bool
}

// Run plays scenario s, checks the history, and returns the summary. A broken promise is in the summary's
// Violations. An error means that the drill could not run, or was interrupted.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*Summary, error) {
	began := time.Now()
	d := &drill{Options: options, scenario: s, console: console{out: options.Output}}
	trainers, err := trainersFor(s, options.Binary)
	if err != nil {
		return nil, err
	}
	lock, err := d.claimFolder()
	if err != nil {
		return nil, err
	}
	defer lock.Close()

	d.network = network.New(s.Rand("network"))
	defer d.network.Close()
	machinesCtx, stopMachines := context.WithCancel(context.Background())
	d.machinesCtx = machinesCtx
	if s.Mode == "synthetic" {
		d.fleet = &synthetic.Fleet{}
		d.machines.Go(func() { <-machinesCtx.Done(); d.fleet.Stop() })
	}
	shutDown := func() { stopMachines(); d.machines.Wait() }
	defer shutDown()

	d.console.println("%s: %s", s.Name, s.Purpose)
	if s.Mode == "real" && slices.ContainsFunc(s.Runs, func(r scenario.Run) bool { return r.Workload == "standin" }) {
		d.console.println("The model is the stand-in: a small network in exact integer arithmetic, not a real model.")
	}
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
	d.console.setClock(d.history.Now)
	d.console.logf("", "the service is up on %s", d.cluster.addresses())
	d.console.logf("", "the dashboard is at %s", d.cluster.dashboard())
	for _, j := range d.jobs {
		j.recordPreloaded()
	}
	defer time.AfterFunc(s.TimeLimit.Duration(), d.dumpOwnStacks).Stop()
	timedOut, failure := d.play(ctx)
	if timedOut && !d.Stay {
		dumpStacks(slices.Concat(each(d.allMachines(), func(m machine) []*process.Program { return m.programs })...))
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
	d.console.println("\n%s  history: %s", summary, filepath.Join(d.Out, "history.jsonl"))
	if d.Stay {
		d.console.println("\nThe dashboard stays up at %s until you press Ctrl-C.\nFor the other commands: export REPLAYAUDIT_SERVICE=%s", d.cluster.dashboard(), d.cluster.addresses())
		<-ctx.Done()
	}
	return summary, nil
}

// claimFolder locks the output folder, and clears what an earlier drill left in it and nothing else.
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

// build creates the cluster and the jobs, without starting them.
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
	d.built.Store(true)
	return nil
}

// keep runs a node or an agent, and restarts it whenever it exits, until the drill ends.
func (d *drill) keep(name string, program *process.Program, args ...string) {
	command := process.Command{Args: append([]string{d.Binary}, args...), Log: d.logPath(name)}
	command.Env = []string{"XDG_STATE_HOME=" + d.diskPath("state")} // for the nodes' high-water marks
	d.machines.Go(func() {
		program.Keep(d.machinesCtx, command, func(code int, err error) {
			if err == nil {
				err = fmt.Errorf("exit code %d; see %s", code, command.Log)
			}
			d.console.note(name, "%s ended by itself and is restarted: %v", name, err)
		})
	})
}

// play runs the jobs, events and readers, waits for the service to settle, and reads the final answers.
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
		done := d.holdDrain()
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
		d.console.note("", "the time limit of %v s was reached; the logs in drill-logs end with every process's stacks", d.scenario.TimeLimit)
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

// drain waits until no event or reader has been active for the scenario's drain_s.
func (d *drill) drain(ctx context.Context) {
	for everBusy := int64(-1); everBusy != d.everBusy.Load() && ctx.Err() == nil; {
		for d.busy.Load() > 0 && process.Sleep(ctx, 20*time.Millisecond) {
		}
		everBusy = d.everBusy.Load()
		process.Sleep(ctx, d.scenario.Drain.Duration())
	}
}

// holdDrain makes drain wait until done is called.
func (d *drill) holdDrain() (done func()) {
	d.busy.Add(1)
	d.everBusy.Add(1)
	return sync.OnceFunc(func() { d.busy.Add(-1) })
}

// sleepUntil waits for a time on the history's clock.
func (d *drill) sleepUntil(ctx context.Context, t scenario.Seconds) bool {
	return process.Sleep(ctx, (t - scenario.Seconds(d.history.Now())).Duration())
}

// read runs one [[reads]] table.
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
	d.console.logf("", "%d reads of %s, %d failed and %d stale; half within %.1f ms, 99%% within %.1f ms, all within %.0f ms",
		r.Count, r.Query, r.Errors, r.Stale, r.P50Ms, r.P99Ms, r.MaxMs)
}
