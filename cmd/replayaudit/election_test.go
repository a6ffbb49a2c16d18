package main

import (
	"syscall"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
)

// A busy machine can make an election outlast a read's timeout, so there are several tries.
func TestAReadWaitsForAnElection(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	for range 10 {
		leader := c.leader(0)
		follower := (leader + 1) % 3
		c.leader(follower)
		// The read is with the leader when that dies.
		c.signal(leader, syscall.SIGSTOP)
		time.Sleep(50 * time.Millisecond)
		dying := c.nodes[leader].Process
		time.AfterFunc(100*time.Millisecond, func() { _ = dying.Kill() })
		answer, err := client.Node(c.addresses[follower]).Machine(t.Context(), &api.MachineRequest{Machine: "h0"})
		if err == nil && !answer.Stale {
			return
		}
		kill(c.nodes[leader])
		c.start(leader)
		c.leader(leader)
	}
	t.Error("every read was stale or failed")
}
