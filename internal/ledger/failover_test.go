package ledger

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"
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

// An election that comes no sooner than the timer's would gain nothing.
func beforeTimer() time.Duration {
	return time.Duration(electionTicks-2) * heartbeatMs * time.Millisecond
}

// One success is proof. The other tries are for a busy machine, where heirs may split the vote or unseat the winner.
// How soon they stand is in the next test, and how soon the cluster serves in BenchmarkFailover.
func TestADeadLeaderIsReplacedWithoutRaftsTimer(t *testing.T) {
	t.Parallel()
	const tries = 10
	c := startWithoutTimer(t)
	for range tries {
		roles := c.roles()
		roles[0].write("before")
		c.kill(roles[0])
		for end := time.Now().Add(timeout / tries); time.Now().Before(end); time.Sleep(leaderPoll) {
			// A conflict, too, has been through a majority's logs.
			if resp := roles[1].do(request{Op: "append", Stream: "after"}); resp.Err == "" || resp.Conflict {
				return
			}
		}
		c.start(roles[0])
		c.elect()
	}
	t.Error("every election waited for the timer")
}

// unheardHeir is one of five whose leader, 1, is dead, and whom nobody answers.
type unheardHeir struct {
	raftID raftID
	forgot time.Time
	stood  []time.Time
}

func (h *unheardHeir) self() raftID   { return h.raftID }
func (h *unheardHeir) leader() raftID { return 0 }
func (h *unheardHeir) voters() []voter {
	return []voter{{RaftID: 1}, {RaftID: 2}, {RaftID: 3}, {RaftID: 4}, {RaftID: 5}}
}

func (h *unheardHeir) tellRaft(what raftpb.MessageType) {
	if what == raftpb.MsgForgetLeader {
		h.forgot = time.Now()
	} else {
		h.stood = append(h.stood, time.Now())
	}
}

// dyingLeader grants one lifeline, which breaks when it dies.
type dyingLeader struct {
	dies    time.Time
	dialled bool
}

func (d *dyingLeader) RoundTrip(*http.Request) (*http.Response, error) {
	if d.dialled {
		return nil, ErrUnavailable
	}
	d.dialled = true
	line, end := io.Pipe()
	time.AfterFunc(time.Until(d.dies), func() { end.Close() })
	return &http.Response{StatusCode: http.StatusOK, Body: line}, nil
}

// The clock is virtual, so this measures every wait that the code chooses, and nothing of the machine.
func TestEveryCandidateCampaignsBeforeRaftsTimer(t *testing.T) {
	for _, lifetime := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			died := time.Now().Add(lifetime)
			leaderCtx, end := context.WithDeadline(t.Context(), died.Add(time.Minute))
			defer end()
			candidates := []*unheardHeir{{raftID: 2}, {raftID: 3}, {raftID: 4}, {raftID: 5}}
			var wg sync.WaitGroup
			for _, h := range candidates {
				l := &Ledger{
					cfg:    Config{Log: slog.New(slog.DiscardHandler)},
					client: &http.Client{Transport: &dyingLeader{dies: died}},
				}
				wg.Go(func() { l.watchLeader(t.Context(), leaderCtx, h, 1) })
			}
			wg.Wait()
			// The last must leave half of the time for the election itself.
			last := candidates[len(candidates)-1].forgot
			for _, h := range candidates {
				if len(h.stood) == 0 || h.stood[0].Sub(died) > beforeTimer()/2 {
					t.Fatalf("the leader died at %v, and heir %d waited for the timer: it stood at %v", died, h.raftID, h.stood)
				}
				if !h.stood[0].After(last) || h.forgot.Before(died) {
					t.Errorf("heir %d stood out of turn", h.raftID)
				}
				last = h.stood[0]
			}
		})
	}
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
