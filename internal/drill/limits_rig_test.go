package drill

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/network"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
	"github.com/replayaudit/replayaudit/internal/drill/synthetic"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

var (
	// Off, as it takes an idle machine for long. 'make limits' turns it on; see journal/forty-days-of-restarts.md.
	fullSize   = flag.Bool("full", false, "measure the service's limits at full size, and require their times")
	nodeBinary = flag.String("binary", "../../.venv/bin/replayaudit", "the command to measure")
)

// sized picks the size for -full, or else that for CI.
func sized[T any](full, small T) T {
	if *fullSize {
		return full
	}
	return small
}

// rig is three nodes and some synthetic PyTorch jobs, which a test drives by hand.
type rig struct {
	*testing.T
	*drill
	service *client.Client
	jobs    []*rigJob
}

type rigJob struct {
	*synthetic.Job
	slots         []int
	starts, named int
}

// newRig starts a run of each size, in hosts of eight chips, with spares for so many starts.
func newRig(t *testing.T, starts int, sizes ...int) *rig {
	text := "mode = \"synthetic\"\nservice = { ledger_nodes = 3 }\n"
	for i, hosts := range sizes {
		text += fmt.Sprintf(`[[run]]
			id = "run%d"
			hosts = %d
			spare_hosts = %d
			workers_per_host = 8
			workload = "llama"
			steps = 1000000000
			step_s = 1.0
			checkpoint_every = 200
			rescue = false
			on_named = "repair"
			`, i, hosts, starts)
	}
	s, err := scenario.Parse(text)
	fixture.Must(t, err)
	binary, err := filepath.Abs(*nodeBinary)
	fixture.Must(t, err)
	d := &drill{Options: Options{Out: t.TempDir(), Binary: binary}, scenario: s, console: console{out: t.Output()}, fleet: &synthetic.Fleet{}}
	d.network, d.machinesCtx = network.New(s.Rand("network")), t.Context()
	lock, err := d.claimFolder()
	fixture.Must(t, err)
	t.Cleanup(func() { d.fleet.Stop(); d.machines.Wait(); d.network.Close(); lock.Close() })
	d.cluster, err = newCluster(d)
	fixture.Must(t, err)
	fixture.Must(t, d.cluster.start(t.Context()))
	r := &rig{T: t, drill: d}
	r.service, err = client.New(d.cluster.addresses())
	fixture.Must(t, err)
	for _, run := range s.Runs {
		j := &rigJob{Job: synthetic.NewJob(s, run, d.diskPath(run.ID), d.fleet), slots: make([]int, run.Hosts)}
		for slot := range j.slots {
			j.slots[slot] = slot
		}
		j.OnLine, r.jobs = func(history.Record, []string) {}, append(r.jobs, j)
	}
	return r
}

// record prints one figure as a line of JSON. At full size it must be within its limit, if it has one.
func (r *rig) record(what string, value, limit float64) {
	line, _ := json.Marshal(map[string]any{"test": r.Name(), "what": what, "value": float64(int(value*1000)) / 1000, "limit": limit})
	if fmt.Fprintf(r.T.Output(), "%s\n", line); *fullSize && limit > 0 && value > limit {
		r.Errorf("%s: %.3g is over the limit of %v", what, value, limit)
	}
}

// until waits for something that must come, however busy the machine is.
func (r *rig) until(what string, holds func() bool) time.Duration {
	began := time.Now()
	for ; !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 5*time.Minute {
			r.Errorf("waited in vain until %s", what)
			break
		}
	}
	return time.Since(began)
}

func (r *rig) leader() (index int) {
	r.until("a node leads", func() bool {
		status, _ := client.Call(r.Context(), r.service, apiconnect.AuditClient.Status, &api.StatusRequest{})
		index = slices.Index(r.cluster.names(), status.GetLeader())
		return index >= 0 && !status.Stale
	})
	return index
}

// metric returns the sum of the nodes' values.
func (r *rig) metric(name string) (sum float64) {
	for _, n := range r.cluster.nodes {
		response, err := http.Get("http://" + n.address + "/metrics")
		fixture.Must(r.T, err)
		text, _ := io.ReadAll(response.Body)
		response.Body.Close()
		var value float64
		_, line, _ := strings.Cut(string(text), "\n"+name+" ")
		_, err = fmt.Sscan(line, &value)
		fixture.Must(r.T, err)
		sum += value
	}
	return sum
}

func (r *rig) ledgerMiB() float64 { return r.metric("replayaudit_ledger_size_bytes") / 3 / (1 << 20) }

// restartUntil plays each job's history up to so many starts.
func (r *rig) restartUntil(starts int) {
	r.restartInto(synthetic.Service{Client: r.service}, starts, false)
}

func (r *rig) restartInto(sink synthetic.Sink, starts int, brief bool) {
	r.service.Prefer(r.leader())
	if *fullSize {
		defer debug.SetGCPercent(debug.SetGCPercent(1000))
	}
	var all errgroup.Group
	for _, j := range r.jobs {
		all.Go(func() (err error) {
			for ; j.starts < starts && err == nil; j.starts++ {
				j.slots, err = j.Restart(r.Context(), sink, j.slots, brief)
			}
			j.named = starts / synthetic.AccusedEvery
			return err
		})
	}
	fixture.Must(r.T, all.Wait())
}

// newest asks one node for a run's newest checkpoint. It returns nil if the answer is stale, or none comes.
func (r *rig) newest(n *node, j *rigJob) *api.NewestCleanResponse {
	ctx, cancel := context.WithTimeout(r.Context(), 10*time.Second)
	defer cancel()
	answer, err := n.conn.NewestClean(ctx, &api.NewestCleanRequest{Run: j.ID, Accept: pb.Grade_screened, AcceptDoubtful: true})
	if err != nil || answer.Stale {
		return nil
	}
	return answer
}

// startHosts gives each job agents, and begins its next start.
func (r *rig) startHosts() {
	fixture.Must(r.T, r.startFleet(r.Context()))
	var all errgroup.Group
	for _, j := range r.jobs {
		all.Go(func() error {
			err := j.Join(j.slots)
			for step := 0; step < sized(4, 1) && err == nil; step++ {
				_, err = j.Step(r.Context())
			}
			return err
		})
	}
	fixture.Must(r.T, all.Wait())
}

// read asks about the runs 200 times a second, and about the first far more than the rest, until ctx ends.
func (r *rig) read(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	for i := range uint64(10) {
		runs := rand.NewZipf(rand.New(rand.NewPCG(i, 0)), 1.2, 1, uint64(len(r.jobs)-1))
		all.Go(func() {
			for process.Sleep(ctx, 50*time.Millisecond) {
				request := &api.NewestCleanRequest{Run: r.jobs[runs.Uint64()].ID}
				if answer, _ := client.Call(ctx, r.service, apiconnect.AuditClient.NewestClean, request); answer.GetAvailable() {
					r.Errorf("%s is recommended, though nothing was proved", answer.Path)
				}
			}
		})
	}
}

// saveUnder has every job save while a fault of the service begins. Once that returns, the first and the last job have a
// chip err in each of some steps, and atFirst runs just before the first one's evidence is spooled. It records the slowest verdict, and returns how long the spools took to drain.
func (r *rig) saveUnder(fault func(save func()), errors int, atFirst func()) (drained time.Duration) {
	ctx, end := context.WithCancel(r.Context())
	var jobs, saves, verdicts sync.WaitGroup
	atFirst = sync.OnceFunc(atFirst)
	var mu sync.Mutex
	waits, saved, erring := map[string]time.Duration{}, make([]string, len(r.jobs)), make(chan struct{})
	verdicts.Add(errors * min(2, len(r.jobs)))
	train := func(j *rigJob, i int) {
		var chip string
		j.OnLine = func(line history.Record, _ []string) {
			if serial := j.ID + "/" + chip; line.Kind == "checkpoint" {
				saved[i] = line.Path
			} else if line.Kind == "alarm" {
				atFirst()
				go func() {
					defer verdicts.Done()
					wait := r.until(serial+" is named", func() bool { return ctx.Err() != nil || r.isNamed(serial) })
					mu.Lock()
					defer mu.Unlock()
					waits[serial] = wait
				}()
			}
		}
		j.Wake()
		err := j.Checkpoint()
		saves.Done()
		for left := errors; err == nil; {
			select {
			case <-erring:
				if left > 0 && (i == 0 || i == len(r.jobs)-1) {
					j.named, left = j.named+1, left-1
					chip = scenario.ChipName(j.slots[8+j.named%(len(j.slots)-8)], 1+j.named/(len(j.slots)-8)%7)
					j.Corrupt(chip)
				}
			default:
			}
			_, err = j.Step(ctx)
		}
		if ctx.Err() == nil {
			r.Error(err)
			end()
		}
	}
	jobs.Go(func() { r.read(ctx) })
	fault(func() {
		for i, j := range r.jobs {
			saves.Add(1)
			jobs.Go(func() { train(j, i) })
		}
		saves.Wait()
	})
	close(erring)
	isDrained := make(chan struct{})
	jobs.Go(func() {
		defer close(isDrained)
		drained = r.until("the spools drain", func() bool { return r.fleet.IsDrained() || ctx.Err() != nil })
	})
	allNamed := make(chan struct{})
	go func() { verdicts.Wait(); close(allNamed) }()
	select {
	case <-allNamed:
		r.record("the slowest verdict, s", slices.Max(slices.Collect(maps.Values(waits))).Seconds(), 3)
		<-isDrained
	case <-ctx.Done():
	}
	stopped := ctx.Err() != nil
	end()
	if jobs.Wait(); stopped {
		r.FailNow()
	}
	for i, j := range r.jobs {
		r.mustKnow(r.cluster.nodes[i%3], j, saved[i])
	}
	return drained
}

func (r *rig) isNamed(serial string) bool {
	ctx, cancel := context.WithTimeout(r.Context(), 5*time.Second)
	defer cancel()
	m, _ := client.Call(ctx, r.service, apiconnect.AuditClient.Machine, &api.MachineRequest{Machine: serial})
	return m.GetNamed() && !m.Stale
}

// mustKnow requires that a node has a job's verdicts and no others, and offers a checkpoint with just the right doubt.
func (r *rig) mustKnow(n *node, j *rigJob, pathSuffix string) {
	var answer *api.NewestCleanResponse
	var verdicts *api.VerdictsResponse
	r.until(n.name+" answers", func() bool {
		answer = r.newest(n, j)
		verdicts, _ = client.AllVerdicts(r.Context(), j.ID, n.conn.Verdicts)
		return answer != nil && verdicts != nil && !verdicts.Stale
	})
	isAccused := j.named > 0 || j.starts >= synthetic.AccusedEvery/2
	if len(verdicts.GetVerdicts()) != j.named || !answer.GetAvailable() || !strings.HasSuffix(answer.Path, pathSuffix) || (answer.Doubt != "") != isAccused {
		r.Errorf("%s has %d of %s's %d verdicts, and in place of %s offers %.500v", n.name, len(verdicts.GetVerdicts()), j.ID, j.named, pathSuffix, answer.String())
	}
}
