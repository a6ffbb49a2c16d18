package server

import (
	"container/list"
	"context"
	"net"
	"net/http"
	"testing"

	"connectrpc.com/connect"
)

func TestAFullForwardQueueHoldsUpOnlyItsOwnRun(t *testing.T) {
	var limiter forwardLimiter
	var leaves []func()
	enter := func(ctx context.Context, run string, bytes int) error {
		leave, err := limiter.enter(ctx, run, bytes)
		if err == nil {
			leaves = append(leaves, leave)
		}
		return err
	}
	for range maxForwardsPerRun {
		if err := enter(t.Context(), "storm", 1); err != nil {
			t.Fatal(err)
		}
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if enter(ended, "storm", 1) == nil {
		t.Error("a full queue took one more")
	}
	if err := enter(t.Context(), "storm", maxForwardBytes); connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Errorf("past the bound: %v", err)
	}
	if err := enter(t.Context(), "storm", 1); connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Errorf("after a long wait: %v", err)
	}
	if err := enter(t.Context(), "other", 1); err != nil {
		t.Error(err)
	}
	for _, leave := range leaves {
		leave()
	}
	if len(limiter.byRun) > 0 {
		t.Errorf("%d queues are left over", len(limiter.byRun))
	}
}

func TestIdleConnectionsMakeRoom(t *testing.T) {
	c := &connections{limit: 2, busyLimit: 3, open: map[net.Conn]*list.Element{}}
	conns := []net.Conn{&net.TCPConn{}, &net.TCPConn{}, &net.TCPConn{}, &net.TCPConn{}, &net.TCPConn{}}
	for _, conn := range conns[:2] {
		c.update(conn, http.StateNew)
		c.update(conn, http.StateIdle)
	}
	c.update(conns[0], http.StateActive)
	for i, closed := range []net.Conn{conns[1], nil, conns[4]} {
		if got := c.update(conns[2+i], http.StateNew); got != closed {
			t.Errorf("connection %d closed %p, want %p", 2+i, got, closed)
		}
	}
}
