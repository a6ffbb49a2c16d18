// Package readers puts an open-loop load of queries on the nodes, and times the answers.
//
// readers.go runs one [[reads]] table. reader.go is an ordinary reader, and slow.go one that never reads its
// answers. asker.go records answers in the history, and timings.go computes the percentiles.
package readers

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
)

// Node is a node to query. Each reader is on the same side of any partition as its home node, so every side
// has some.
type Node struct {
	Name, Address string
	Credential    *credential.Credential
	// Reaches reports whether its readers can get through to another node.
	Reaches func(other string) bool
}

// load is the running state of one [[reads]] table.
type load struct {
	scenario.Reads
	runs []scenario.Run
	// keys are what readers ask about, the most popular first. weights are their cumulative probabilities,
	// not normalized.
	keys    []key
	weights []float64

	nodes  []Node
	record *history.Writer
	timings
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

// Run runs the [[reads]] table number index of s against nodes until ctx ends. It adds a summary to the
// history record, and returns that summary.
func Run(ctx context.Context, s *scenario.Scenario, index int, nodes []Node, record *history.Writer) history.Record {
	l := &load{Reads: s.Reads[index], runs: s.RunsOf(s.Reads[index].Run), nodes: nodes, record: record}
	l.listKeys()
	var clients sync.WaitGroup
	for i := range l.Clients + l.SlowClients {
		name, node := fmt.Sprintf("reads-%d-%d", index, i), nodes[i%len(nodes)]
		rng := s.Rand(name)
		switch {
		case i >= l.Clients:
			clients.Go(func() { l.neverDrain(ctx, node, rng) })
		case l.Query == "watch":
			clients.Go(func() { l.watch(ctx, client.NodeAs(node.Credential, node.Address), rng) })
		default:
			clients.Go(func() { l.read(ctx, name, i%len(nodes), rng) })
		}
	}
	clients.Wait()
	result := l.result(l.Query)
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

func (l *load) draw(rng *rand.Rand) key {
	i, _ := slices.BinarySearch(l.weights, rng.Float64()*l.weights[len(l.weights)-1])
	return l.keys[i]
}

// watch follows a run. Every response counts; the first of a stream is timed from its request.
func (l *load) watch(ctx context.Context, conn apiconnect.AuditClient, rng *rand.Rand) {
	request := &api.WatchRequest{Run: l.runs[l.draw(rng).run].ID}
	for ok := true; ok; ok = process.Sleep(ctx, 200*time.Millisecond) {
		due := time.Now()
		stream, err := conn.Watch(ctx, request)
		if err == nil {
			for stream.Receive() {
				request.After = max(request.After, stream.Msg().Cursor)
				if due.IsZero() {
					l.untimed.Add(1)
				} else {
					l.answered(l.record.Now(), time.Since(due))
				}
				due = time.Time{}
			}
			stream.Close()
		}
		if ctx.Err() == nil {
			l.errors.Add(1)
			l.untimed.Add(1)
		}
	}
}
