package synthetic

import (
	"cmp"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/replayaudit/replayaudit/internal/drill/network"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	// hostsPerProcess is limited because a host may have a connection to every node, and a process may open
	// only so many files.
	hostsPerProcess = 2048
	// maxLate is how far behind schedule the fleet may fall before the run is void, since it has then not put
	// the scenario's load on the service.
	maxLate = 3 * time.Second
	// maxRemembered is how many of the newest records can be delivered again.
	maxRemembered = 20_000
)

// Fleet is the set of processes that simulate the hosts of all runs. The zero value is ready for NewJob.
type Fleet struct {
	// Credentials, for TLS, is a folder that has host-h0, host-h1 and so on.
	Credentials string

	jobs   []*Job
	first  map[string]int // The fleet's number for each run's h0.
	hosts  int
	shards []*shard

	lateNs  atomic.Int64
	rules   atomic.Int64
	failure atomic.Pointer[error]

	mu        sync.Mutex
	sent      []sent
	announced map[*Job]*launch
}

type sent struct {
	*pb.Evidence
	job    *Job
	launch *launch
	hosts  []int
	chip   int
}

func (s sent) launchIfListed() *launch {
	if listingSlots(s.Evidence) > 0 {
		return s.launch
	}
	return nil
}

// shard is one process of the fleet.
type shard struct {
	process.Program
	status  atomic.Pointer[status]
	spooled atomic.Int64 // as status.Taken counts

	mu       sync.Mutex
	commands *gob.Encoder
}

// Load is what the fleet has done.
type Load struct {
	Hosts       int     `json:"hosts"`
	Calls       int64   `json:"calls"`
	SentMiB     float64 `json:"sent_mib"`
	ReceivedMiB float64 `json:"received_mib"`
	// LateS is the most that the generator was ever behind its schedule.
	LateS float64 `json:"late_s"`
	CPUS  float64 `json:"cpu_s"`
}

func (f *Fleet) add(j *Job) {
	if f.first == nil {
		f.first, f.announced = map[string]int{}, map[*Job]*launch{}
	}
	f.jobs, f.first[j.ID] = append(f.jobs, j), f.hosts
	f.hosts += j.Hosts + j.SpareHosts
}

// Start runs as many copies of program as the hosts need, and waits until all hosts exist. program must call
// Serve. The hosts send to nodes, and seed seeds their network faults.
func (f *Fleet) Start(ctx context.Context, program process.Command, nodes []Node, seed int64) error {
	for range (f.hosts + hostsPerProcess - 1) / hostsPerProcess {
		s := &shard{}
		program.OnLine = func(_ *process.Process, line []byte) { f.handleStatus(s, line) }
		started, err := s.Start(program)
		if err != nil {
			return err
		}
		go func() {
			if <-started.Done; !started.Killed {
				f.fail(fmt.Errorf("a process of synthetic hosts ended; see %s", program.Log))
			}
		}()
		s.commands, f.shards = gob.NewEncoder(started.Stdin), append(f.shards, s)
	}
	for _, j := range f.jobs {
		all := make([]int, j.Hosts+j.SpareHosts)
		for host := range all {
			all[host] = host
		}
		if err := j.label(); err != nil {
			return err
		}
		f.send(j.ID, all, command{Do: create, Nodes: nodes, Seed: seed, Credentials: f.Credentials, Folder: j.folder, Token: j.membership.Token})
	}
	for _, s := range f.shards {
		s.send(command{Do: begin})
	}
	for slices.ContainsFunc(f.shards, func(s *shard) bool { return s.status.Load() == nil }) {
		if !process.Sleep(ctx, 10*time.Millisecond) || f.Err() != nil {
			return cmp.Or(f.Err(), ctx.Err())
		}
	}
	return nil
}

// Stop ends the processes.
func (f *Fleet) Stop() {
	for _, s := range f.shards {
		s.Kill()
	}
}

func (f *Fleet) handleStatus(s *shard, line []byte) {
	var now status
	if json.Unmarshal(line, &now) != nil {
		return // It was killed in the middle of a line.
	}
	s.status.Store(&now)
	f.noteLate(now.Late)
	for _, j := range f.jobs {
		if feedback := now.Feedback[j.ID]; feedback != nil {
			j.feedback.Store(feedback)
		}
	}
}

func (f *Fleet) noteLate(late time.Duration) {
	for old := f.lateNs.Load(); int64(late) > old && !f.lateNs.CompareAndSwap(old, int64(late)); {
		old = f.lateNs.Load()
	}
	if late > maxLate {
		f.fail(fmt.Errorf("the generator fell %.1f s behind its schedule; give it more cores or less load", late.Seconds()))
	}
}

func (f *Fleet) fail(err error) {
	err = fmt.Errorf("the run is void: %w", err)
	f.failure.CompareAndSwap(nil, &err)
}

// Err says why the run is void, if it is.
func (f *Fleet) Err() error {
	if err := f.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// Load returns the fleet's totals. They are complete after Stop.
func (f *Fleet) Load() *Load {
	l := &Load{Hosts: f.hosts, LateS: time.Duration(f.lateNs.Load()).Seconds()}
	for _, s := range f.shards {
		last := cmp.Or(s.status.Load(), &status{})
		l.Calls, l.CPUS = l.Calls+last.Calls, l.CPUS+s.CPU().Seconds()
		l.SentMiB, l.ReceivedMiB = l.SentMiB+float64(last.SentBytes)/(1<<20), l.ReceivedMiB+float64(last.ReceivedBytes)/(1<<20)
	}
	return l
}

// IsDrained reports whether all that the jobs have spooled is settled, but for reports of progress.
func (f *Fleet) IsDrained() bool {
	return !slices.ContainsFunc(f.shards, func(s *shard) bool {
		last := s.status.Load()
		return last.Waiting > 0 || last.Taken < s.spooled.Load()
	})
}

func (s *shard) send(o command) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o.Do == spool && !o.Progress {
		s.spooled.Add(1)
	}
	_ = s.commands.Encode(o) // If the process has ended, the run is void.
}

// send sends a command to each process that has some of the given hosts.
func (f *Fleet) send(run string, hosts []int, o command) {
	byShard, first := map[int][]int{}, f.first[run]
	for _, host := range hosts {
		i := (first + host) / hostsPerProcess
		byShard[i] = append(byShard[i], host)
	}
	o.Run, o.At = run, time.Now()
	for i, hosts := range byShard {
		o.Hosts = hosts
		f.shards[i].send(o)
	}
}

// announce gives a job's hosts its launch, unless they have it.
func (f *Fleet) announce(j *Job) {
	f.mu.Lock()
	isNew := f.announced[j] != j.launch
	f.announced[j] = j.launch
	f.mu.Unlock()
	if isNew {
		f.send(j.ID, j.slots, command{Do: join, Launch: j.launch})
	}
}

func (f *Fleet) spool(j *Job, hosts []int, chip int, e *pb.Evidence) {
	f.mu.Lock()
	f.sent = append(f.sent[max(0, len(f.sent)+1-maxRemembered):], sent{e, j, j.launch, hosts, chip})
	f.mu.Unlock()
	progress := e.GetReport() != nil && e.GetReport().Checkpoint == nil && !e.GetReport().Ended
	f.send(j.ID, hosts, command{Do: spool, Chip: chip, Record: encode(e), ListingSlots: listingSlots(e), ReportOfHosts: e.GetReport().GetHosts(), Progress: progress})
}

// Redeliver has hosts spool earlier records again, in random order: those that which selects, from the hosts
// for which from is true.
func (f *Fleet) Redeliver(which *network.Selection, from func(run string, host int) bool, rng *rand.Rand) error {
	f.mu.Lock()
	all := slices.Clone(f.sent)
	f.mu.Unlock()
	err := errors.New("no such evidence had been sent")
	for _, i := range rng.Perm(len(all)) {
		s := all[i]
		hosts := slices.DeleteFunc(slices.Clone(s.hosts), func(host int) bool {
			return !from(s.job.ID, host) || !which.Has(&pb.Evidence{Run: s.Run, Sender: chip{host, s.chip}.of(s.job.ID), Body: s.Body})
		})
		if len(hosts) > 0 {
			f.send(s.job.ID, hosts, command{Do: spool, Chip: s.chip, Record: encode(s.Evidence), ListingSlots: listingSlots(s.Evidence), Launch: s.launchIfListed()})
			err = nil
		}
	}
	return err
}

// Disturb applies a fault to the hosts' links, until heal is called.
func (f *Fleet) Disturb(rule network.Rule) (heal func()) {
	id := f.rules.Add(1)
	sendToAll := func(o command) {
		for _, s := range f.shards {
			s.send(o)
		}
	}
	sendToAll(command{Do: startFault, RuleID: id, Rule: rule})
	return func() { sendToAll(command{Do: endFault, RuleID: id}) }
}

// Down stops the agents of some hosts of a run and closes their connections, until undo is called. If wipe is
// set, their spools are lost.
func (f *Fleet) Down(run string, hosts []int, wipe bool) (undo func()) {
	f.send(run, hosts, command{Do: down, Wipe: wipe})
	return func() { f.send(run, hosts, command{Do: up}) }
}
