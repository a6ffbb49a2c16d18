package server

import (
	"container/list"
	"net"
	"net/http"
	"sync"
	"syscall"
)

const (
	// An idle connection takes about 30 KiB.
	maxConnections = 8192
	// The ledger and the other nodes must find a free file descriptor, whatever clients do.
	reservedFiles = 4096
)

// connections bounds those of clients. At the limit the one that has been idle for longest is
// closed, and its client dials again. So there may be any number of hosts.
type connections struct {
	limit int

	mu   sync.Mutex
	open map[net.Conn]*list.Element // Its place in idle, or nil.
	idle list.List
	// Connections in use cannot be closed without harm, so they may go beyond limit, up to this.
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
		go extra.Close() // Under TLS, closing writes.
	}
}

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
