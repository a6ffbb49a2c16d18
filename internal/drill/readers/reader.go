package readers

import (
	"context"
	"errors"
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

// A reader that has left its own node tries it again this often, so that readers stay spread out.
const homePeriod = time.Second

var errCutOff = errors.New("that node is on the other side of a partition")

// read keeps to its schedule whatever the nodes do, with one read in flight. A read that is sent late
// is timed from when it was due. It goes through the product's client, and so fails over as that does.
func (l *load) read(ctx context.Context, name string, home int, draws *rand.Rand) {
	service, own := l.connect(name, home)
	var returning sync.WaitGroup
	defer returning.Wait()
	var away atomic.Bool
	probe := l.draw(draws)
	returning.Go(func() {
		for process.Sleep(ctx, homePeriod) {
			if !away.Load() {
				continue
			}
			if r, err := own.ask(ctx, probe); err == nil && !r.stale {
				service.Prefer(home)
			}
		}
	})

	gap := time.Duration(float64(l.Clients) / l.PerSecond * float64(time.Second))
	for due := time.Now().Add(time.Duration(draws.Float64() * float64(gap))); process.Sleep(ctx, time.Until(due)); due = due.Add(gap) {
		k := l.draw(draws)
		one, cancel := context.WithDeadline(context.WithoutCancel(ctx), due.Add(Timeout))
		r, err := client.Call(one, service, func(node apiconnect.AuditClient, ctx context.Context, k *key) (*reply, error) {
			return node.(*route).ask(ctx, *k)
		}, &k)
		cancel()
		took := time.Since(due)
		switch dueAt := l.record.Now() - took.Seconds(); {
		case err != nil:
			l.missed(dueAt, &l.errors)
		case r.stale:
			l.missed(dueAt, &l.stale)
		default:
			l.answered(dueAt, took)
			away.Store(r.from != own)
		}
	}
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
		r := &route{AuditClient: conn, load: l, open: func() bool { return i == home || l.nodes[home].Reaches(l.nodes[i].Name) }}
		for _, run := range l.runs {
			r.askers = append(r.askers, &Asker{Client: name, Node: l.nodes[i].Name, Conn: conn, Run: run, History: l.record, Repeat: 5 * time.Second})
			r.tokens = append(r.tokens, []string{""})
		}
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
	load *load
	open func() bool

	mu     sync.Mutex // An abandoned read may still be winding up.
	askers []*Asker   // by run
	tokens [][]string // by run
}

type reply struct {
	from  *route
	stale bool
}

func (r *reply) GetStale() bool { return r.stale }

func (r *route) ask(ctx context.Context, k key) (*reply, error) {
	if !r.open() {
		return nil, errCutOff
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	var answer any
	err := ctx.Err()
	switch asker := r.askers[k.run]; {
	case err != nil:
	case r.load.Query == "newest_clean":
		answer, err = asker.NewestClean(ctx)
	case r.load.Query == "verdicts":
		answer, err = asker.Verdicts(ctx)
	case r.load.Query == "machine":
		answer, err = r.Machine(ctx, &api.MachineRequest{Run: asker.Run.ID, Machine: k.machine})
	default:
		answer, err = r.readPage(ctx, k)
	}
	if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
		return nil, err
	}
	return &reply{from: r, stale: client.IsStale(answer)}, nil
}

// readPage reads a page of checkpoints, or the last that it has a token for, and keeps the next token.
func (r *route) readPage(ctx context.Context, k key) (*api.CheckpointsResponse, error) {
	tokens := r.tokens[k.run]
	page := min(k.page, len(tokens)-1)
	answer, err := r.Checkpoints(ctx, &api.CheckpointsRequest{Run: r.askers[k.run].Run.ID, PageSize: pageSize, PageToken: tokens[page]})
	if next := answer.GetNextPageToken(); next != "" && page+1 == len(tokens) {
		r.tokens[k.run] = append(tokens, next)
	}
	return answer, err
}
