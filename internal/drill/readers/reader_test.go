package readers

import (
	"context"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/drill/history"
	"github.com/replayaudit/replayaudit/internal/drill/scenario"
	"github.com/replayaudit/replayaudit/internal/fixture"
)

type fakeNode struct {
	down, stale atomic.Bool
	asked       atomic.Int64
	stall       sync.RWMutex
}

func (f *fakeNode) start(t *testing.T, name string, reaches bool) Node {
	answer := connect.NewUnaryHandlerSimple(apiconnect.AuditMachineProcedure, func(context.Context, *api.MachineRequest) (*api.MachineResponse, error) {
		return &api.MachineResponse{Stale: f.stale.Load()}, nil
	})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if f.asked.Add(1); f.down.Load() {
			panic(http.ErrAbortHandler)
		}
		f.stall.RLock()
		defer f.stall.RUnlock()
		answer.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return Node{Name: name, Address: server.Listener.Addr().String(), Reaches: func(string) bool { return reaches }}
}

// readWhile has one reader beside own for as long as meanwhile lasts.
func readWhile(t *testing.T, own, other *fakeNode, reaches bool, meanwhile func()) history.Record {
	s := &scenario.Scenario{Runs: []scenario.Run{{ID: "job"}}, Reads: []scenario.Reads{{Query: "machine", Clients: 1, PerSecond: 100}}}
	record, err := history.Create(filepath.Join(t.TempDir(), "history.jsonl"))
	fixture.Must(t, err)
	defer record.Close()
	nodes := []Node{own.start(t, "n0", reaches), other.start(t, "n1", reaches)}
	result := make(chan history.Record, 1)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() { result <- Run(ctx, s, 0, nodes, record) }()
	meanwhile()
	stop()
	return <-result
}

func (f *fakeNode) awaitReads(t *testing.T, count int64) {
	target := f.asked.Load() + count
	fixture.Eventually(t, "the node is asked", func() bool { return f.asked.Load() >= target })
}

func TestAReaderFailsOverAndComesBack(t *testing.T) {
	var own, other fakeNode
	r := readWhile(t, &own, &other, true, func() {
		own.down.Store(true)
		other.awaitReads(t, 10)
		own.down.Store(false)
		own.awaitReads(t, 100) // Its tries alone would take 100 s.
	})
	if r.Errors+r.Stale > 0 {
		t.Errorf("reads were lost though one node always served: %+v", r)
	}
}

func TestReadsThatFailOrAreStaleCountAsTheSlowest(t *testing.T) {
	for _, stale := range []bool{false, true} {
		var own, other fakeNode
		own.stale.Store(stale)
		own.down.Store(!stale)
		r := readWhile(t, &own, &other, false, func() { own.awaitReads(t, 10) })
		if missed := map[bool]int{false: r.Errors, true: r.Stale}[stale]; missed != r.Count || r.P50Ms < float64(Timeout.Milliseconds()) {
			t.Errorf("stale %v: %+v", stale, r)
		}
		if other.asked.Load() > 0 {
			t.Error("the reader got through a partition")
		}
	}
}

func TestAReadDoesNotWaitForTheOneBefore(t *testing.T) {
	var own, other fakeNode
	own.stall.Lock()
	r := readWhile(t, &own, &other, false, func() {
		defer own.stall.Unlock()
		own.awaitReads(t, maxInFlight/2)
	})
	if r.Errors > 0 {
		t.Errorf("a read was sent only once another had timed out: %+v", r)
	}
}
