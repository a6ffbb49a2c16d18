// Package network puts proxies between a drill's machines, so that it can cut and disturb their
// links without root. A machine is known by its name: "n0" for a node, "RUN/h3" for a host.
package network

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// Fault is what happens to the messages on some links.
type Fault struct {
	On                       func(from, to string) bool
	Cut                      bool
	Loss, Duplicate, Reorder float64
	Latency                  time.Duration
	Drop                     func(*pb.Evidence) bool
}

// Network is safe for concurrent use.
type Network struct {
	ctx   context.Context
	close context.CancelFunc

	mu      sync.Mutex
	draws   *rand.Rand
	faults  map[*Fault]bool
	healed  chan struct{} // Closed and replaced whenever a fault ends.
	closers []io.Closer
}

// New returns a network without faults.
func New(draws *rand.Rand) *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{ctx: ctx, close: cancel, draws: draws, faults: map[*Fault]bool{}, healed: make(chan struct{})}
}

// Close ends every proxy and frees every port.
func (n *Network) Close() {
	n.close()
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range n.closers {
		c.Close()
	}
}

func (n *Network) closeAtEnd(c io.Closer) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.closers = append(n.closers, c)
}

func (n *Network) listen() (net.Listener, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		n.closeAtEnd(listener)
	}
	return listener, err
}

// Add begins a fault.
func (n *Network) Add(f Fault) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.faults[&f] = true
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.faults, &f)
		close(n.healed)
		n.healed = make(chan struct{})
	}
}

// fate is what the faults do to one message.
type fate struct {
	cut, lost, duplicated bool
	latency, overtaken    time.Duration
	drops                 []func(*pb.Evidence) bool
	healed                <-chan struct{}
}

// The time that TCP takes to send a lost segment again, and the most that a message is overtaken by.
const retransmission = 200 * time.Millisecond

func (n *Network) fate(from, to string) fate {
	n.mu.Lock()
	defer n.mu.Unlock()
	result := fate{healed: n.healed}
	for f := range n.faults {
		if !f.On(from, to) {
			continue
		}
		result.cut = result.cut || f.Cut
		result.lost = result.lost || n.draws.Float64() < f.Loss
		result.duplicated = result.duplicated || n.draws.Float64() < f.Duplicate
		result.latency += f.Latency
		if n.draws.Float64() < f.Reorder {
			result.overtaken = 1 + time.Duration(n.draws.Int64N(int64(retransmission)))
		}
		if f.Drop != nil {
			result.drops = append(result.drops, f.Drop)
		}
	}
	return result
}

// Joins tells whether the link between two machines is open both ways.
func (n *Network) Joins(a, b string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	for f := range n.faults {
		if f.Cut && (f.On(a, b) || f.On(b, a)) {
			return false
		}
	}
	return true
}

// awaitOpen waits, as TCP would, until the link is not cut. It reports false if ctx ends first.
func (n *Network) awaitOpen(ctx context.Context, from, to string) (fate, bool) {
	for {
		f := n.fate(from, to)
		if !f.cut {
			return f, true
		}
		select {
		case <-ctx.Done():
			return f, false
		case <-f.healed:
		}
	}
}
