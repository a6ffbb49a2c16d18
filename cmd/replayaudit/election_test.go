package main

import (
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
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

// Those pins would let retention delete the only clean checkpoint.
func TestALeaderThatWakesFromAPauseSendsNoOldPins(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	job := c.job("run")
	poll := func(node int) *pb.Feedback {
		answer, _ := client.Node(c.addresses[node]).Submit(t.Context(), &api.SubmitRequest{Run: job.Run, Membership: job.Membership})
		return answer.GetFeedback()
	}
	awaitPin := func(node int, saved *pb.Checkpoint) {
		fixture.Eventually(t, saved.Path+" is pinned", func() bool { return slices.Contains(poll(node).GetPinned(), saved.Path) })
	}
	screened, paused := c.certify("run", 20, pb.Grade_screened), c.leader(0)
	awaitPin(paused, screened)
	c.signal(paused, syscall.SIGSTOP)
	proved := c.certify("run", 10, pb.Grade_clean)

	var waiting sync.WaitGroup
	for range 16 {
		waiting.Go(func() {
			if got := poll(paused); got != nil && !slices.Contains(got.Pinned, proved.Path) {
				t.Errorf("the clean checkpoint has lost its pin: %v", got)
			}
		})
	}
	awaitPin((paused+1)%3, proved)
	c.signal(paused, syscall.SIGCONT)
	waiting.Wait()
	awaitPin(paused, proved)
}
