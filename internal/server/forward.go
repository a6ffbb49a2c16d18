package server

import (
	"context"
	"sync"
	"time"
)

const (
	// maxForwardsPerRun bounds the requests in flight. Each takes a connection to the leader, and some of its
	// time.
	maxForwardsPerRun = 32
	// maxForwardBytes bounds the bytes in flight or waiting, as maxQueuedBytes does on the leader.
	maxForwardBytes = maxQueuedBytes
	// maxForwardWait is short, because a client that waits longer asks the other nodes as well, which adds to
	// the overload.
	maxForwardWait = 500 * time.Millisecond
)

// forwardLimiter limits the requests that a follower forwards to the leader. Each run has its own queue, so
// that a flood of evidence from one run waits here and delays no other run.
type forwardLimiter struct {
	mu    sync.Mutex
	byRun map[string]*forwardQueue // Only those in use.
}

type forwardQueue struct {
	slots chan struct{}
	bytes int
}

// enter waits until a request of the given size may be forwarded for run. The caller must call leave when it
// is done.
func (f *forwardLimiter) enter(ctx context.Context, run string, bytes int) (leave func(), err error) {
	bytes += requestCostBytes
	q, waiting := f.count(run, bytes)
	if waiting > maxForwardBytes {
		err = errQueueFull(run)
	} else {
		select {
		case q.slots <- struct{}{}:
			return func() { <-q.slots; f.count(run, -bytes) }, nil
		case <-time.After(maxForwardWait):
			err = errQueueFull(run)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	f.count(run, -bytes)
	return nil, err
}

// count adds bytes, which may be negative, to a run's queue. It returns the queue and its new total.
func (f *forwardLimiter) count(run string, bytes int) (q *forwardQueue, waiting int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byRun == nil {
		f.byRun = map[string]*forwardQueue{}
	}
	if q = f.byRun[run]; q == nil {
		q = &forwardQueue{slots: make(chan struct{}, maxForwardsPerRun)}
		f.byRun[run] = q
	}
	if q.bytes += bytes; q.bytes == 0 {
		delete(f.byRun, run)
	}
	return q, q.bytes
}
