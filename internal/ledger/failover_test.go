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

// startWithoutTimer starts five nodes whose raft election timer never fires. So every election is one that
// some node called, however slow the machine.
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

// elect has the nodes campaign in turn, as the timer would, until all serve.
func (c *cluster) elect() {
	turn := 0
	eventually(c.t, "all nodes to serve", func() bool {
		if !slices.ContainsFunc(c.nodes, (*node).leads) {
			c.nodes[turn%len(c.nodes)].do(request{Op: "campaign"})
			turn++
		}
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.do(request{Op: "head", Stream: "s"}).Err != "" })
	})
}

// An election that comes no sooner than the timer's would gain nothing.
func beforeTimer() time.Duration {
	return time.Duration(electionTicks-2) * heartbeatMs * time.Millisecond
}

// One success is enough. The other tries are for a busy machine, where candidates may split the vote or
// depose the winner. The next test checks how soon they campaign, and BenchmarkFailover how soon the cluster
// serves.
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

// isolatedFollower is one of five voters whose leader, 1, is dead, and whose campaigns nobody answers.
type isolatedFollower struct {
	raftID     raftID
	forgot     time.Time
	campaigned []time.Time
}

func (h *isolatedFollower) self() raftID   { return h.raftID }
func (h *isolatedFollower) leader() raftID { return 0 }
func (h *isolatedFollower) voters() []voter {
	return []voter{{RaftID: 1}, {RaftID: 2}, {RaftID: 3}, {RaftID: 4}, {RaftID: 5}}
}

func (h *isolatedFollower) tellRaft(what raftpb.MessageType) {
	if what == raftpb.MsgForgetLeader {
		h.forgot = time.Now()
	} else {
		h.campaigned = append(h.campaigned, time.Now())
	}
}

// dyingLeader accepts one connection, which breaks when it dies.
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
			candidates := []*isolatedFollower{{raftID: 2}, {raftID: 3}, {raftID: 4}, {raftID: 5}}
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
				if len(h.campaigned) == 0 || h.campaigned[0].Sub(died) > beforeTimer()/2 {
					t.Fatalf("the leader died at %v, and candidate %d waited for the timer: it campaigned at %v", died, h.raftID, h.campaigned)
				}
				if !h.campaigned[0].After(last) || h.forgot.Before(died) {
					t.Errorf("candidate %d campaigned out of turn", h.raftID)
				}
				last = h.campaigned[0]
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
		if err := follower.do(request{Op: "campaign"}).Err; err != "" {
			t.Fatal(err)
		}
		if after := term(); after != before {
			t.Fatalf("%s forced an election: the term went from %d to %d", follower.Peer.Name, before, after)
		}
	}
}
