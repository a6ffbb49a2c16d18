package ledger

import (
	"testing"
	"time"
)

// Raft's own timer never calls an election in less than this.
const beforeTimer = (electionTicks - 2) * heartbeatMs * time.Millisecond

// Raft's timer can never be this quick, so one success is proof. The other tries are for a busy machine.
func TestADeadLeaderIsReplacedBeforeRaftsTimerRunsOut(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	for range 10 {
		roles := c.roles()
		roles[1].write("before")
		began := time.Now()
		c.kill(roles[0])
		roles[1].write("after")
		if time.Since(began) < beforeTimer {
			return
		}
		c.start(roles[0])
		c.awaitReady(c.nodes...)
	}
	t.Error("every election waited for the timer")
}

// A round that outlasts raft's timer proves nothing, since the machine may have stalled the leader.
func TestAFollowerThatWronglyThinksTheLeaderDeadDeposesNobody(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	for i := 1; i < len(c.nodes); i++ {
		eventually(t, "a round without a stall", func() bool {
			c.awaitReady(c.nodes...)
			roles, began := c.roles(), time.Now()
			term := func() uint64 {
				roles[0].write("x")
				return roles[0].do(request{Op: "term"}).Term
			}
			before := term()
			if err := roles[i].do(request{Op: "stand"}).Err; err != "" {
				t.Fatal(err)
			}
			after, quick := term(), time.Since(began) < beforeTimer
			if quick && after != before {
				t.Fatalf("%s forced an election: the term went from %d to %d", roles[i].Peer.Name, before, after)
			}
			return quick
		})
	}
}
