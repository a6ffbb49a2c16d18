package server

import (
	"context"
	"sync"
	"time"
)

const (
	// Each request that a node forwards takes a connection to the leader, and some of its time.
	laneWidth = 32
	// The bytes that wait for a lane are bounded as those that wait for a judge are.
	maxLaneBytes = maxQueuedBytes
	// A client that waited longer would ask the other nodes as well, and make the storm worse.
	maxLaneWait = 500 * time.Millisecond
)

// lanes gives each run its own way to the leader, so that a storm waits here and behind itself.
type lanes struct {
	mu    sync.Mutex
	byRun map[string]*lane // Only those in use.
}

type lane struct {
	places chan struct{}
	bytes  int
}

// enter waits for a place in the run's lane.
func (ls *lanes) enter(ctx context.Context, run string, bytes int) (leave func(), err error) {
	bytes += requestCostBytes
	l, waiting := ls.count(run, bytes)
	if waiting > maxLaneBytes {
		err = errTooMuchWaits(run)
	} else {
		select {
		case l.places <- struct{}{}:
			return func() { <-l.places; ls.count(run, -bytes) }, nil
		case <-time.After(maxLaneWait):
			err = errTooMuchWaits(run)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	ls.count(run, -bytes)
	return nil, err
}

func (ls *lanes) count(run string, bytes int) (l *lane, waiting int) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	if ls.byRun == nil {
		ls.byRun = map[string]*lane{}
	}
	if l = ls.byRun[run]; l == nil {
		l = &lane{places: make(chan struct{}, laneWidth)}
		ls.byRun[run] = l
	}
	if l.bytes += bytes; l.bytes == 0 {
		delete(ls.byRun, run)
	}
	return l, l.bytes
}
