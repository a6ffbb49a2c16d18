package drill

import (
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/network"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
)

// job is one run: its machines, the scheduler that keeps it going, and what the drill has seen of it.
type job struct {
	scenario.Run
	drill       *drill
	trainer     trainer       // Nil in a synthetic drill.
	synthetic   *syntheticJob // Nil in a real drill.
	plan        []scenario.Corruption
	anomalies   map[int]string
	pauseOn     []string
	coordinator string
	hosts       []*host
	wake        chan struct{}

	mu sync.Mutex
	// The scheduler's state.
	slots          []*host
	spares         []*host
	dataSeed       *int64
	restartRequest *restartRequest
	begun          bool // A step has begun since all workers were last started.
	restarts       int
	ended          string // Why the run is over.

	// What the trainer and the injector have said.
	seen          map[lineKey]bool
	stoppedIn     int // The attempt of this launch's last alarm, or else its first. A rescue may begin a later one.
	step, highest int
	loss          float64
	checkpoints   []history.Record
	faults        []fault // The first of each chip under each corruption.
	auditor       string  // The latest witness since the latest of those.
	convicted     []string
	finished      bool

	// What the service has said.
	named        map[string]bool
	stepAtNaming int
	resume       *api.NewestCleanResponse
	status       *api.RunStatus
	newFault     chan struct{} // Closed and replaced when a new fault makes a verdict due.
}

// host is one machine of a job, with its agent and its workers.
type host struct {
	name, spool string
	number      int
	netName     string // Its name on the network, where two runs' hosts must differ.
	agent       process.Program
	uplink      *network.Uplink // Nil if the scenario needs no proxies.
	workers     []*worker
}

// worker is the process of one chip, or of a packed host.
type worker struct {
	process.Program
	host *host
	name string
	chip int

	started    *process.Process
	holdsState bool // It has joined an attempt, so others could get the model's state from it.
}

func newJob(d *drill, run scenario.Run, t trainer) (*job, error) {
	j := &job{
		Run: run, drill: d, trainer: t, plan: d.scenario.Plan(run), anomalies: map[int]string{},
		wake: make(chan struct{}, 1), seen: map[lineKey]bool{}, named: map[string]bool{}, newFault: make(chan struct{}),
	}
	var err error
	if j.coordinator, err = d.network.Reserve(); err != nil {
		return nil, err
	}
	for i := range run.Hosts + run.SpareHosts {
		h := &host{name: scenario.HostName(i), number: i}
		h.netName, h.spool = run.ID+"/"+h.name, j.path(h.name)
		if d.fleet != nil {
			h.workers, j.hosts = []*worker{{host: h, name: h.name}}, append(j.hosts, h)
			continue
		}
		if err := os.MkdirAll(h.spool, 0o755); err != nil {
			return nil, err
		}
		if d.scenario.NeedsProxies() {
			conns := each(d.cluster.nodes, func(n *node) apiconnect.AuditClient { return n.conn })
			if h.uplink, err = d.network.ProxyAgent(h.netName, d.cluster.names(), conns); err != nil {
				return nil, err
			}
		}
		for chip, name := range run.Chips(i, i) {
			h.workers = append(h.workers, &worker{host: h, name: name, chip: chip})
		}
		if run.Pack {
			h.workers = []*worker{{host: h, name: h.name}}
		}
		j.hosts = append(j.hosts, h)
	}
	j.slots, j.spares = slices.Clone(j.hosts[:run.Hosts]), j.hosts[run.Hosts:]
	if d.fleet != nil {
		j.makeSynthetic()
	}
	for i, e := range d.scenario.Events {
		if run.Is(e.Run) {
			j.pauseOn = append(j.pauseOn, pausesFor(e)...)
			for _, step := range j.anomalySteps(i) {
				j.anomalies[step] = e.Anomaly
			}
		}
	}
	return j, nil
}

func (j *job) path(name string) string { return j.drill.diskPath("runs", j.ID, name) }

func (j *job) startAgents() {
	for _, h := range j.hosts {
		service := j.drill.cluster.addresses()
		if h.uplink != nil {
			service = strings.Join(h.uplink.Addresses, ",")
		}
		j.drill.keep(j.ID+"."+h.name+".agent", &h.agent, "agent", "--spool", h.spool, "--service", service)
	}
}

// logf prints a line of progress, with the run's name if there is more than one run.
func (j *job) logf(topic, format string, args ...any) {
	if len(j.drill.jobs) > 1 {
		format = j.ID + ": " + format
	}
	if topic != "" {
		topic = j.ID + " " + topic
	}
	j.drill.console.logf(topic, format, args...)
}

// locked reads from a job under its lock.
func locked[T any](j *job, read func() T) T {
	j.mu.Lock()
	defer j.mu.Unlock()
	return read()
}

func (j *job) isOver() bool { return locked(j, func() bool { return j.ended != "" || j.finished }) }

func (j *job) activeHosts() []*host {
	return locked(j, func() []*host { return slices.Clone(j.slots) })
}

// allWorkers includes those of spares and of replaced hosts.
func (j *job) allWorkers() []*worker {
	return slices.Concat(each(j.hosts, func(h *host) []*worker { return h.workers })...)
}

// wakeScheduler has the scheduler look at the workers now.
func (j *job) wakeScheduler() {
	select {
	case j.wake <- struct{}{}:
	default:
	}
}

// replace gives a host's slot to the next spare, and reports whether it could.
func (j *job) replace(h *host) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	slot := slices.Index(j.slots, h)
	if slot < 0 || len(j.spares) == 0 {
		return false
	}
	j.slots[slot], j.spares = j.spares[0], j.spares[1:]
	j.logf("", "%s is replaced by the spare %s", h.name, j.slots[slot].name)
	return true
}

// namedHosts lists the working hosts that have a named chip. The caller holds the lock.
func (j *job) namedHosts() []*host {
	named := map[string]bool{}
	for chip := range j.named {
		named[scenario.HostOf(chip)] = true
	}
	return slices.DeleteFunc(slices.Clone(j.slots), func(h *host) bool { return !named[h.name] })
}
