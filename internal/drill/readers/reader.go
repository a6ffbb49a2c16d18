package readers

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/drill/process"
)

const (
	// A reader sends each read when it is due, whether or not the last has returned, up to maxInFlight at
	// once. Otherwise a slow service would be offered less load, and the times would measure the reader's own
	// queue.
	maxInFlight = 16
	// homePeriod is how often a reader that has failed over tries its home node again, so that readers stay
	// spread over the nodes.
	homePeriod = time.Second
)

var errCutOff = errors.New("that node is on the other side of a partition")

// question is one read. Reads that overlap use different slots; slot maxInFlight is for probing the home
// node.
type question struct {
	key
	slot int
}

// read runs one reader, whose first choice is node number home. It keeps to its schedule whatever the nodes
// do, and a read that is sent late is timed from when it was due. It uses the product's client, and so fails
// over as that does.
func (l *load) read(ctx context.Context, name string, home int, rng *rand.Rand) {
	service, own := l.connect(name, home)
	var all sync.WaitGroup
	defer all.Wait()
	var away atomic.Bool
	probe := question{l.draw(rng), maxInFlight}
	all.Go(func() {
		for process.Sleep(ctx, homePeriod) {
			if !away.Load() {
				continue
			}
			if r, err := own.ask(ctx, probe); err == nil && !r.stale {
				service.Prefer(home)
			}
		}
	})

	inFlight, busy := make(chan struct{}, maxInFlight), [maxInFlight]atomic.Bool{}
	gap := time.Duration(float64(l.Clients) / l.PerSecond * float64(time.Second))
	for next := time.Now().Add(time.Duration(rng.Float64() * float64(gap))); process.Sleep(ctx, time.Until(next)); next = next.Add(gap) {
		inFlight <- struct{}{}
		q, due := question{key: l.draw(rng)}, next
		for busy[q.slot].Swap(true) {
			q.slot++
		}
		all.Go(func() {
			if from := l.timeOne(service, q, due); from != nil {
				away.Store(from != own)
			}
			busy[q.slot].Store(false)
			<-inFlight
		})
	}
}

// timeOne makes and times one read. It returns the route by which an up-to-date answer came, or nil.
func (l *load) timeOne(service *client.Client, q question, due time.Time) *route {
	ctx, cancel := context.WithDeadline(context.Background(), due.Add(Timeout))
	defer cancel()
	r, err := client.Call(ctx, service, func(node apiconnect.AuditClient, ctx context.Context, q *question) (*reply, error) {
		return node.(*route).ask(ctx, *q)
	}, &q)
	took := time.Since(due)
	switch dueAt := l.record.Now() - took.Seconds(); {
	case err != nil:
		l.missed(dueAt, &l.errors)
	case r.stale:
		l.missed(dueAt, &l.stale)
	default:
		l.answered(dueAt, took)
		return r.from
	}
	return nil
}

// connect gives a reader connections of its own to every node.
func (l *load) connect(name string, home int) (service *client.Client, own *route) {
	addresses := make([]string, len(l.nodes))
	for i, n := range l.nodes {
		addresses[i] = n.Address
	}
	service, _ = client.NewAs(l.nodes[home].Credential, strings.Join(addresses, ",")) // The drill has checked them.
	service.Prefer(home)
	service.Wrap(func(i int, conn apiconnect.AuditClient) apiconnect.AuditClient {
		r := &route{AuditClient: conn, load: l, reader: name, node: l.nodes[i].Name}
		r.open = func() bool { return i == home || l.nodes[home].Reaches(r.node) }
		if i == home {
			own = r
		}
		return r
	})
	return service, own
}

// route is one reader's connection to one node. Each node's answers go into the history under that node's
// name.
type route struct {
	apiconnect.AuditClient
	load         *load
	reader, node string
	open         func() bool
	slots        [maxInFlight + 1]slot
}

// A slot appears in the history as a client of its own, so that no client there has overlapping requests.
type slot struct {
	sync.Mutex // An abandoned read may still be finishing.
	byRun      map[int]*runState
}

// runState is what a slot remembers about one run.
type runState struct {
	Asker
	pageTokens []string
}

type reply struct {
	from  *route
	stale bool
}

func (r *reply) GetStale() bool { return r.stale }

func (r *route) ask(ctx context.Context, q question) (*reply, error) {
	if !r.open() {
		return nil, errCutOff
	}
	slot := &r.slots[q.slot]
	slot.Lock()
	defer slot.Unlock()
	if slot.byRun == nil {
		slot.byRun = map[int]*runState{}
	}
	t := slot.byRun[q.run]
	if t == nil {
		t = &runState{pageTokens: []string{""}, Asker: Asker{
			Client: fmt.Sprint(r.reader, ".", q.slot), Node: r.node, Conn: r.AuditClient,
			Run: r.load.runs[q.run], History: r.load.record, Repeat: 5 * time.Second,
		}}
		slot.byRun[q.run] = t
	}
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	var answer any
	err := ctx.Err()
	switch {
	case err != nil:
	case r.load.Query == "newest_clean":
		answer, err = t.NewestClean(ctx)
	case r.load.Query == "verdicts":
		answer, err = t.Verdicts(ctx)
	case r.load.Query == "machine":
		answer, err = r.Machine(ctx, &api.MachineRequest{Run: t.Run.ID, Machine: q.machine})
	default:
		answer, err = t.readPage(ctx, q.page)
	}
	if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
		return nil, err
	}
	return &reply{from: r, stale: client.IsStale(answer)}, nil
}

// readPage reads a page of checkpoints, or the last that it has a token for, and keeps the next token.
func (t *runState) readPage(ctx context.Context, page int) (*api.CheckpointsResponse, error) {
	page = min(page, len(t.pageTokens)-1)
	answer, err := t.Conn.Checkpoints(ctx, &api.CheckpointsRequest{Run: t.Run.ID, PageSize: pageSize, PageToken: t.pageTokens[page]})
	if next := answer.GetNextPageToken(); next != "" && page+1 == len(t.pageTokens) {
		t.pageTokens = append(t.pageTokens, next)
	}
	return answer, err
}
