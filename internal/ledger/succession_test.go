package ledger

import (
	"slices"
	"testing"
	"time"
)

// Here raft's timer is out of reach. So every election is one that somebody called, however slow the machine.
func startWithoutTimer(t *testing.T) *cluster {
	c := newCluster(t, 5)
	for _, n := range c.nodes {
		n.NoTimer = true
	}
	c.start(c.nodes...)
	c.elect()
	return c
}

func (n *node) leads() bool { return n.status().Leader == n.Peer }

// elect does the timer's job, until all nodes serve.
func (c *cluster) elect() {
	turn := 0
	eventually(c.t, "all nodes to serve", func() bool {
		if !slices.ContainsFunc(c.nodes, (*node).leads) {
			c.nodes[turn%len(c.nodes)].do(request{Op: "stand"})
			turn++
		}
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.do(request{Op: "head", Stream: "s"}).Err != "" })
	})
}

// One success is proof. The other tries are for a busy machine, where heirs may split the vote or unseat the winner.
func TestADeadLeaderIsReplacedWithoutRaftsTimer(t *testing.T) {
	t.Parallel()
	const tries = 10
	// An election that comes no sooner than the timer's would gain nothing.
	beforeTimer := time.Duration(electionTicks-2) * heartbeatMs * time.Millisecond
	c := startWithoutTimer(t)
	for range tries {
		roles := c.roles()
		roles[0].write("before")
		began := time.Now()
		c.kill(roles[0])
		served := false
		for ; !served && time.Since(began) < patience/tries; time.Sleep(leaderPoll) {
			resp := roles[1].do(request{Op: "append", Stream: "after"})
			served = resp.Err == "" || resp.Conflict // a conflict, too, has been through a majority's logs
			if served && time.Since(began) < beforeTimer {
				return
			}
		}
		c.start(roles[0])
		c.elect()
	}
	t.Error("every election waited for the timer")
}

func TestAFollowerThatWronglyThinksTheLeaderDeadDeposesNobody(t *testing.T) {
	t.Parallel()
	c := startWithoutTimer(t)
	roles := c.roles()
	term := func() uint64 {
		roles[0].write("x")
		return roles[0].do(request{Op: "term"}).Term
	}
	before := term()
	for _, follower := range roles[1:] {
		c.awaitReady(c.nodes...)
		if err := follower.do(request{Op: "stand"}).Err; err != "" {
			t.Fatal(err)
		}
		if after := term(); after != before {
			t.Fatalf("%s forced an election: the term went from %d to %d", follower.Peer.Name, before, after)
		}
	}
}
