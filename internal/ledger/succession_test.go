package ledger

import (
	"testing"
	"time"
)

// Raft's timer can never be this quick, so one success is proof. The other tries are for a busy machine.
func TestADeadLeaderIsReplacedBeforeRaftsTimerRunsOut(t *testing.T) {
	t.Parallel()
	const timer = (electionTicks - 3) * heartbeatMs * time.Millisecond
	c := startCluster(t, 5)
	for range 10 {
		roles := c.roles()
		roles[1].write("before")
		began := time.Now()
		c.kill(roles[0])
		roles[1].write("after")
		if time.Since(began) < timer {
			return
		}
		c.start(roles[0])
		c.awaitReady(c.nodes...)
	}
	t.Error("every election waited for the timer")
}

func TestAFollowerThatWronglyThinksTheLeaderDeadDeposesNobody(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	roles := c.roles()
	term := func() uint64 {
		roles[0].write("x")
		return roles[0].do(request{Op: "term"}).Term
	}
	before := term()
	for _, follower := range roles[1:] {
		c.awaitReady(follower)
		if err := follower.do(request{Op: "stand"}).Err; err != "" {
			t.Fatal(err)
		}
		if after := term(); after != before {
			t.Fatalf("%s forced an election: the term went from %d to %d", follower.Peer.Name, before, after)
		}
	}
}
