// Package network puts proxies between a drill's machines, so that it can cut and disturb their links without
// root. A machine is known by its name: "n0" for a node, "RUN/h3" for a host.
//
// network.go holds the faults in force, and rule.go describes one as plain data. peers.go proxies bytes
// between nodes, agents.go proxies calls from agents, and ports.go reserves ports.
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

// Fault describes what happens to the messages on the links for which On is true. Loss, Duplicate and Reorder
// are probabilities, and Drop picks records to remove from agents' calls.
type Fault struct {
	On                       func(from, to string) bool
	Cut                      bool
	Loss, Duplicate, Reorder float64
	Latency                  time.Duration
	Drop                     func(*pb.Evidence) bool
}

// Network is a set of proxies and the faults in force between them. It is safe for concurrent use.
type Network struct {
	ctx   context.Context
	close context.CancelFunc

	mu      sync.Mutex
	rng     *rand.Rand
	faults  map[*Fault]bool
	healed  chan struct{} // Closed and replaced whenever a fault ends.
	closers []io.Closer
}

// New returns a network without faults. rng decides which messages later faults affect.
func New(rng *rand.Rand) *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{ctx: ctx, close: cancel, rng: rng, faults: map[*Fault]bool{}, healed: make(chan struct{})}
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

// Add starts a fault, and returns the function that ends it.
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

// effect is what the faults do to one message.
type effect struct {
	cut, lost, duplicated bool
	latency, overtaken    time.Duration
	drops                 []func(*pb.Evidence) bool
	healed                <-chan struct{}
}

// retransmission is the time that TCP takes to resend a lost segment. It is also the longest delay of a
// reordered message.
const retransmission = 200 * time.Millisecond

func (n *Network) effect(from, to string) effect {
	n.mu.Lock()
	defer n.mu.Unlock()
	result := effect{healed: n.healed}
	for f := range n.faults {
		if !f.On(from, to) {
			continue
		}
		result.cut = result.cut || f.Cut
		result.lost = result.lost || n.rng.Float64() < f.Loss
		result.duplicated = result.duplicated || n.rng.Float64() < f.Duplicate
		result.latency += f.Latency
		if n.rng.Float64() < f.Reorder {
			result.overtaken = 1 + time.Duration(n.rng.Int64N(int64(retransmission)))
		}
		if f.Drop != nil {
			result.drops = append(result.drops, f.Drop)
		}
	}
	return result
}

// Joins reports whether the link between two machines is open both ways.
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
func (n *Network) awaitOpen(ctx context.Context, from, to string) (effect, bool) {
	for {
		f := n.effect(from, to)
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
