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
	// A reader sends each read when it is due, whether or not the last has come back, up to this many.
	// Otherwise a slow service would be offered less load, and the times would be of the reader's own queue.
	maxInFlight = 16
	// A reader that has left its own node tries it again this often, so that readers stay spread out.
	homePeriod = time.Second
)

var errCutOff = errors.New("that node is on the other side of a partition")

// question is one read. Reads that overlap are in different lanes; the one after the last is for going home.
type question struct {
	key
	lane int
}

// read keeps to its schedule whatever the nodes do. A read that is sent late is timed from when it
// was due. It goes through the product's client, and so fails over as that does.
func (l *load) read(ctx context.Context, name string, home int, draws *rand.Rand) {
	service, own := l.connect(name, home)
	var all sync.WaitGroup
	defer all.Wait()
	var away atomic.Bool
	probe := question{l.draw(draws), maxInFlight}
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
	for next := time.Now().Add(time.Duration(draws.Float64() * float64(gap))); process.Sleep(ctx, time.Until(next)); next = next.Add(gap) {
		inFlight <- struct{}{}
		q, due := question{key: l.draw(draws)}, next
		for busy[q.lane].Swap(true) {
			q.lane++
		}
		all.Go(func() {
			if from := l.timeOne(service, q, due); from != nil {
				away.Store(from != own)
			}
			busy[q.lane].Store(false)
			<-inFlight
		})
	}
}

// timeOne returns the way by which an up-to-date answer came, if one did.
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

// route is one reader's way to one node. Each node's answers go into the history under its own name.
type route struct {
	apiconnect.AuditClient
	load         *load
	reader, node string
	open         func() bool
	lanes        [maxInFlight + 1]lane
}

// A lane is a client of its own in the history, so that there no client's questions overlap.
type lane struct {
	sync.Mutex // An abandoned read may still be winding up.
	byRun      map[int]*topic
}

// topic is what a lane remembers of one run.
type topic struct {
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
	lane := &r.lanes[q.lane]
	lane.Lock()
	defer lane.Unlock()
	if lane.byRun == nil {
		lane.byRun = map[int]*topic{}
	}
	t := lane.byRun[q.run]
	if t == nil {
		t = &topic{pageTokens: []string{""}, Asker: Asker{
			Client: fmt.Sprint(r.reader, ".", q.lane), Node: r.node, Conn: r.AuditClient,
			Run: r.load.runs[q.run], History: r.load.record, Repeat: 5 * time.Second,
		}}
		lane.byRun[q.run] = t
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
func (t *topic) readPage(ctx context.Context, page int) (*api.CheckpointsResponse, error) {
	page = min(page, len(t.pageTokens)-1)
	answer, err := t.Conn.Checkpoints(ctx, &api.CheckpointsRequest{Run: t.Run.ID, PageSize: pageSize, PageToken: t.pageTokens[page]})
	if next := answer.GetNextPageToken(); next != "" && page+1 == len(t.pageTokens) {
		t.pageTokens = append(t.pageTokens, next)
	}
	return answer, err
}
