package server

import (
	"context"
	"sync"
	"time"

	"github.com/replayaudit/replayaudit/internal/ledger"
)

// A round trip to a majority costs every node a dozen messages, and is so quick that hardly any
// reads would share one. So a busy node starts them no more often than this.
const roundGap = 3 * time.Millisecond

// rounds lets reads share the ledger's barrier. A read joins only a round that has not begun, or
// it could miss what was acknowledged just before it.
type rounds struct {
	barrier func() (ledger.Revision, error)

	mu    sync.Mutex
	next  *round
	began time.Time
}

type round struct {
	done     chan struct{}
	revision ledger.Revision
	err      error
}

func (rs *rounds) wait(ctx context.Context) (ledger.Revision, error) {
	rs.mu.Lock()
	r := rs.next
	if r == nil {
		r = &round{done: make(chan struct{})}
		rs.next = r
		time.AfterFunc(roundGap-time.Since(rs.began), func() { rs.begin(r) })
	}
	rs.mu.Unlock()
	select {
	case <-r.done:
		return r.revision, r.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (rs *rounds) begin(r *round) {
	rs.mu.Lock()
	rs.next, rs.began = nil, time.Now()
	rs.mu.Unlock()
	r.revision, r.err = rs.barrier()
	close(r.done)
}

// askMajority ends by itself, which bounds the rounds in progress.
func (s *server) askMajority() (ledger.Revision, error) {
	ctx, cancel := context.WithTimeout(s.alive, barrierTimeout)
	defer cancel()
	return s.ledger.Barrier(ctx)
}
