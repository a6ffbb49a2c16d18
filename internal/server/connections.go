package server

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"syscall"
)

const (
	// maxConnections bounds memory: an idle connection takes about 30 KiB.
	maxConnections = 8192
	// reservedFiles is how many file descriptors clients may not use, so that the ledger and the other nodes
	// always find one.
	reservedFiles = 4096
)

// connections bounds the number of client connections. At the limit it closes the one that has been idle the
// longest, whose client simply dials again. So any number of hosts can use one node.
type connections struct {
	limit int

	mu   sync.Mutex
	open map[net.Conn]*list.Element // Its place in idle, or nil.
	idle list.List
	// busyLimit is the hard limit. Closing a connection in use would fail its call, so those may exceed
	// limit.
	busyLimit int
}

func newConnections() *connections {
	files := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only on bad arguments.
	most := int(min(files.Cur-min(files.Cur/2, reservedFiles), 4*maxConnections))
	return &connections{limit: min(most, maxConnections), busyLimit: most, open: map[net.Conn]*list.Element{}}
}

// track is the http.Server's ConnState.
func (c *connections) track(conn net.Conn, state http.ConnState) {
	if extra := c.update(conn, state); extra != nil {
		go extra.Close() // in the background, because closing a TLS connection writes to it
	}
}

// update records a connection's new state, and returns a connection to close, if any.
func (c *connections) update(conn net.Conn, state http.ConnState) (extra net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	place, known := c.open[conn]
	if place != nil {
		c.idle.Remove(place)
	}
	switch {
	case state == http.StateClosed, state == http.StateHijacked:
		delete(c.open, conn)
	case state == http.StateNew:
		if len(c.open) >= c.limit && c.idle.Len() > 0 {
			extra = c.idle.Remove(c.idle.Front()).(net.Conn)
			delete(c.open, extra)
		} else if len(c.open) >= c.busyLimit {
			return conn
		}
		c.open[conn] = nil
	case known && state == http.StateIdle:
		c.open[conn] = c.idle.PushBack(conn)
	case known:
		c.open[conn] = nil
	}
	return extra
}
