// Package readers puts an open-loop load of queries on the nodes.
package readers

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
)

// Node is a node to ask. Its readers stand beside it, so every side of a partition has some.
type Node struct {
	Name, Address string
	Credential    *credential.Credential
}

// load is one [[reads]] table at work.
type load struct {
	scenario.Reads
	runs []scenario.Run
	// keys are what readers ask about, the most popular first; weights adds up their chances.
	keys    []key
	weights []float64

	errors    atomic.Int64
	latencies [2000]atomic.Int64 // Bucket i counts the reads that took up to 1.01^i microseconds.
}

type key struct {
	run     int
	machine string
	page    int
}

const (
	checkpointPages = 100
	pageSize        = 10
)

// Run reads until ctx ends, and then records how it went.
func Run(ctx context.Context, s *scenario.Scenario, index int, nodes []Node, record *history.Writer) history.Record {
	l := &load{Reads: s.Reads[index], runs: s.RunsOf(s.Reads[index].Run)}
	l.listKeys()
	var clients sync.WaitGroup
	for i := range l.Clients + l.SlowClients {
		name, node := fmt.Sprintf("reads-%d-%d", index, i), nodes[i%len(nodes)]
		draws := s.Draws(name)
		switch {
		case i >= l.Clients:
			clients.Go(func() { l.neverDrain(ctx, node, draws) })
		case l.Query == "watch":
			clients.Go(func() { l.watch(ctx, client.NodeAs(node.Credential, node.Address), draws) })
		default:
			clients.Go(func() { l.read(ctx, name, node, record, draws) })
		}
	}
	clients.Wait()
	result := l.result()
	record.Add(result)
	return result
}

func (l *load) listKeys() {
	for i, r := range l.runs {
		switch l.Over {
		case "machines":
			for host := range r.Hosts + r.SpareHosts {
				l.keys = append(l.keys, key{run: i, machine: scenario.HostName(host)})
			}
		case "checkpoints":
			for page := range checkpointPages {
				l.keys = append(l.keys, key{i, scenario.HostName(0), page})
			}
		default:
			l.keys = append(l.keys, key{run: i, machine: scenario.HostName(0)})
		}
	}
	total := 0.0
	for rank := range l.keys {
		total += math.Pow(float64(rank+1), -l.Zipf)
		l.weights = append(l.weights, total)
	}
}

func (l *load) draw(draws *rand.Rand) key {
	i, _ := slices.BinarySearch(l.weights, draws.Float64()*l.weights[len(l.weights)-1])
	return l.keys[i]
}

// read keeps to its schedule whatever the node does. A read that is sent late is timed from when
// it was due, and one that is later than the timeout has failed.
func (l *load) read(ctx context.Context, name string, node Node, record *history.Writer, draws *rand.Rand) {
	conn := client.NodeAs(node.Credential, node.Address)
	askers, tokens := make([]*Asker, len(l.runs)), make([][]string, len(l.runs))
	gap := time.Duration(float64(l.Clients) / l.PerSecond * float64(time.Second))
	for due := time.Now().Add(time.Duration(draws.Float64() * float64(gap))); process.Sleep(ctx, time.Until(due)); due = due.Add(gap) {
		k := l.draw(draws)
		run := l.runs[k.run]
		if askers[k.run] == nil {
			askers[k.run] = &Asker{Client: name, Node: node.Name, Conn: conn, Run: run, History: record, Repeat: 5 * time.Second}
			tokens[k.run] = []string{""}
		}
		one, cancel := context.WithDeadline(context.WithoutCancel(ctx), due.Add(Timeout))
		err := one.Err()
		switch {
		case err != nil:
		case l.Query == "newest_clean":
			_, err = askers[k.run].NewestClean(one)
		case l.Query == "verdicts":
			_, err = askers[k.run].Verdicts(one)
		case l.Query == "machine":
			_, err = conn.Machine(one, &api.MachineRequest{Run: run.ID, Machine: k.machine})
		default:
			tokens[k.run], err = readPage(one, conn, run.ID, tokens[k.run], k.page)
		}
		cancel()
		l.count(due, err)
	}
}

// readPage reads a page of checkpoints, or the last that it has a token for, and keeps the next token.
func readPage(ctx context.Context, conn apiconnect.AuditClient, run string, tokens []string, page int) ([]string, error) {
	page = min(page, len(tokens)-1)
	answer, err := conn.Checkpoints(ctx, &api.CheckpointsRequest{Run: run, PageSize: pageSize, PageToken: tokens[page]})
	if next := answer.GetNextPageToken(); next != "" && page+1 == len(tokens) {
		tokens = append(tokens, next)
	}
	return tokens, err
}

// watch follows a run. Every response counts; the first of a stream is timed from its request.
func (l *load) watch(ctx context.Context, conn apiconnect.AuditClient, draws *rand.Rand) {
	request := &api.WatchRequest{Run: l.runs[l.draw(draws).run].ID}
	for ok := true; ok; ok = process.Sleep(ctx, 200*time.Millisecond) {
		due := time.Now()
		stream, err := conn.Watch(ctx, request)
		if err == nil {
			for stream.Receive() {
				request.After = max(request.After, stream.Msg().Cursor)
				l.count(due, nil)
				due = time.Time{}
			}
			stream.Close()
		}
		if ctx.Err() == nil {
			l.errors.Add(1)
		}
	}
}

func (l *load) count(due time.Time, err error) {
	switch {
	case err != nil && connect.CodeOf(err) != connect.CodeNotFound:
		l.errors.Add(1)
	case due.IsZero():
		l.latencies[0].Add(1)
	default:
		bucket := math.Ceil(math.Log(float64(time.Since(due).Microseconds()+2)) / math.Log(1.01))
		l.latencies[min(int(bucket), len(l.latencies)-1)].Add(1)
	}
}

// result leaves bucket 0, which holds the reads that had no due time, out of the percentiles.
func (l *load) result() history.Record {
	var timed int64
	for i := 1; i < len(l.latencies); i++ {
		timed += l.latencies[i].Load()
	}
	percentileMs := func(share float64) float64 {
		var below int64
		for i := 1; timed > 0; i++ {
			if below += l.latencies[i].Load(); float64(below) >= share*float64(timed) {
				return math.Round(math.Pow(1.01, float64(i))) / 1e3
			}
		}
		return 0
	}
	return history.Record{
		Kind: "reads", Query: l.Query, Count: int(timed + l.latencies[0].Load() + l.errors.Load()),
		Errors: int(l.errors.Load()), P50Ms: percentileMs(0.5), P99Ms: percentileMs(0.99),
	}
}
