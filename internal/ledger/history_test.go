package ledger

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

var (
	faultCount = flag.Int("faults", 12, "faults in each cluster of TestHistoriesAreLinearizable")
	faultSeed  = flag.Uint64("seed", 1, "chooses those faults")
)

var historyStreams = []string{"a", "b", "c"}

// streamModel is what one stream would do on a single machine that never fails.
var streamModel = porcupine.Model{
	Init: func() any { return Head{} },
	Step: func(state, input, output any) (bool, any) {
		head, req, resp := state.(Head), input.(request), output.(response)
		switch {
		case req.Op == "head":
			return resp.Head == head, head
		case resp.Conflict:
			return req.After != head, head
		default:
			return req.After == head && resp.Head == head.Next(req.Stream, req.Data), resp.Head
		}
	},
}

func TestHistoriesAreLinearizable(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, size)
			stop := c.load()
			defer stop()
			random := rand.New(rand.NewPCG(*faultSeed, uint64(size)))
			rollBack := map[*node]func(){}
			var recoveries []time.Duration
			for done := range *faultCount {
				if done > 0 && done%25 == 0 {
					t.Logf("%d of %d faults so far", done, *faultCount)
				}
				c.inflict(random, rollBack)
				healed := time.Now()
				c.awaitReady(c.nodes...)
				recoveries = append(recoveries, time.Since(healed).Round(time.Millisecond))
			}
			history := stop()
			slices.Sort(recoveries)
			t.Logf("%d faults; all nodes served again after %v (median), %v (worst)", len(recoveries), recoveries[len(recoveries)/2], slices.Max(recoveries))
			for _, stream := range historyStreams {
				c.check(stream, history)
			}
		})
	}
}

// The cluster wanders between one member and five. After each change a minority may go back to its disks from
// any earlier size, and is then up first after a power cut.
func TestHistoriesAreLinearizableWhileNodesChange(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	openReady(t, Config{Dir: c.nodes[0].Dir}).Close()
	oldDisks := map[*node][]func(){c.nodes[0]: {c.snapshotDisk(c.nodes[0])}}
	members, spares := slices.Clone(c.nodes[:1]), slices.Clone(c.nodes[1:])
	c.start(c.nodes...)
	c.awaitReady(members...)
	stop := c.load()
	defer stop()
	random := rand.New(rand.NewPCG(*faultSeed, 0))
	grow := func() {
		n := spares[0]
		n.awaitReason("ledger add")
		must(members[0].remote().Add(t.Context(), n.Peer))
		members, spares = append(members, n), spares[1:]
	}
	for done := range *faultCount / 2 {
		if len(members) == 1 || done == 1 || len(spares) > 0 && random.IntN(2) == 0 {
			grow()
		} else {
			must(members[0].remote().Remove(t.Context(), members[1].Peer.Name))
			spares = append(spares, members[1])
			members = slices.Delete(members, 1, 2)
		}
		c.awaitReady(members...)
		random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		forgetful := members[:(len(members)-1)/2]
		worst := done == 1 // the disk from when n0 was alone, and time enough to start from it
		if worst {
			i := slices.Index(members, c.nodes[0])
			members[0], members[i] = members[i], members[0]
		}

		c.kill(c.nodes...)
		for _, n := range members {
			if len(oldDisks[n]) < 4 && !slices.Contains(forgetful, n) {
				oldDisks[n] = append(oldDisks[n], c.snapshotDisk(n))
			}
		}
		for _, n := range forgetful {
			if disk := random.IntN(len(oldDisks[n]) + 1); worst {
				oldDisks[n][0]()
			} else if disk < len(oldDisks[n]) {
				oldDisks[n][disk]()
			} else {
				n.wipe()
			}
		}
		c.start(forgetful...)
		if time.Sleep(time.Duration(random.Int64N(int64(3 * time.Second)))); worst {
			time.Sleep(2 * time.Second)
		}
		c.start(slices.Concat(members[len(forgetful):], spares)...)
		c.awaitReady(members...)
	}
	for len(spares) > 0 { // so that all five can be compared
		grow()
		c.awaitReady(members...)
	}
	history := stop()
	for _, stream := range historyStreams {
		c.check(stream, history)
	}
}

// inflict stages one fault and heals it. Any nodes may stop, but only a minority loses its disks.
func (c *cluster) inflict(random *rand.Rand, rollBack map[*node]func()) {
	nodes := c.roles()
	if random.IntN(2) == 0 {
		random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	}
	minority := nodes[:1+random.IntN(len(nodes)/2)]
	linger := func(atMost time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(atMost)))) }
	cut := func(side int32) {
		for _, n := range minority {
			n.side.Store(side)
		}
	}
	crash := func(victims ...*node) {
		c.kill(victims...)
		for _, n := range minority {
			switch disk := random.IntN(4); {
			case disk == 0:
				n.wipe()
			case disk == 1:
				n.rot("client")
			case disk == 2 && rollBack[n] != nil:
				rollBack[n]()
			case rollBack[n] == nil || random.IntN(4) == 0:
				rollBack[n] = c.snapshotDisk(n)
			}
		}
		for _, n := range victims {
			linger(time.Second / 2)
			c.start(n)
		}
	}
	linger(time.Second)
	switch random.IntN(7) {
	case 0:
		crash(minority...)
	case 1: // up to all of them
		crash(nodes[:len(minority)+1+random.IntN(len(nodes)-len(minority))]...)
	case 2:
		c.signal(syscall.SIGSTOP, minority...)
		linger(3 * time.Second)
		c.signal(syscall.SIGCONT, minority...)
	case 3:
		cut(1)
		linger(3 * time.Second)
		cut(0)
	case 4: // a second crash during readmission
		crash(minority...)
		linger(time.Second / 2)
		second := nodes[random.IntN(len(nodes))]
		c.kill(second)
		c.start(second)
	case 5: // a bare majority holds the last writes, and then some of it forgets them
		cut(1)
		linger(3 * time.Second)
		lagging := minority
		minority = nodes[len(nodes)-len(lagging):]
		crash(nodes[len(lagging):]...)
		minority = lagging
		cut(0)
	case 6: // the same with a power cut, and those who remember come back last
		cut(1)
		linger(3 * time.Second)
		c.kill(nodes...)
		cut(0)
		forgetful, remembering := nodes[len(nodes)-len(nodes)/2:], nodes[len(minority):len(nodes)-len(nodes)/2]
		for _, n := range forgetful {
			n.wipe()
		}
		c.start(slices.Concat(minority, forgetful)...)
		linger(4 * time.Second)
		c.start(remembering...)
	}
}

// load races clients on every node for the ends of a few streams, until the result is called.
func (c *cluster) load() (stop func() []porcupine.Operation) {
	ctx, cancel := context.WithCancel(c.t.Context())
	histories := make([][]porcupine.Operation, len(c.nodes)*len(historyStreams))
	began := time.Now()
	var wg sync.WaitGroup
	for client := range histories {
		n, stream := c.nodes[client/len(historyStreams)], historyStreams[client%len(historyStreams)]
		record := func(req request) response {
			op := porcupine.Operation{ClientId: client, Input: req, Call: int64(time.Since(began))}
			resp := n.do(req)
			op.Output, op.Return = response{Head: resp.Head, Conflict: resp.Conflict, Err: resp.Err}, int64(time.Since(began))
			histories[client] = append(histories[client], op)
			return resp
		}
		wg.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				if resp := record(request{Op: "head", Stream: stream}); resp.Err == "" {
					record(request{Op: "append", Stream: stream, After: resp.Head, Data: fmt.Appendf(nil, "client %d, try %d", client, i)})
				}
				time.Sleep(rand.N(40 * time.Millisecond))
			}
		})
	}
	return func() []porcupine.Operation {
		cancel()
		wg.Wait()
		return slices.Concat(histories...)
	}
}

// check holds one stream's history against the model and against what the nodes hold in the end.
func (c *cluster) check(stream string, history []porcupine.Operation) {
	final := c.nodes[0].readAll(stream)
	kept := map[Head]bool{}
	for _, e := range final {
		kept[e.Head] = true
	}
	for _, n := range c.nodes[1:] {
		if got := n.readAll(stream); len(got) < len(final) || len(final) > 0 && got[len(final)-1].Head != final[len(final)-1].Head {
			c.t.Errorf("%s and n0 differ on stream %s", n.Peer.Name, stream)
		}
	}
	var ops []porcupine.Operation
	acknowledged := 0
	for _, op := range history {
		req, resp := op.Input.(request), op.Output.(response)
		made := req.After.Next(stream, req.Data)
		switch {
		case req.Stream != stream:
			continue
		case resp.Err == "" && req.Op == "append":
			if acknowledged++; !kept[made] {
				c.t.Fatalf("acknowledged entry %d of stream %s is lost", made.Seq, stream)
			}
		case resp.Err == "" || resp.Conflict:
		case req.Op == "append" && kept[made]: // no answer, but it happened, at some time after the call
			op.Output, op.Return = response{Head: made}, math.MaxInt64
		default: // it left no trace; if anyone saw it, that answer is now unexplained
			continue
		}
		ops = append(ops, op)
	}
	c.t.Logf("stream %s: %d operations, %d acknowledged appends", stream, len(ops), acknowledged)
	if acknowledged == 0 {
		c.t.Errorf("stream %s: nothing was acknowledged", stream)
	}
	if result := porcupine.CheckOperationsTimeout(streamModel, ops, 5*time.Minute); result != porcupine.Ok {
		c.t.Errorf("stream %s is not linearizable: %s", stream, result)
	}
}
