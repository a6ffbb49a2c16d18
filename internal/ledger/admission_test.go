package ledger

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

// badDisks are the ways in which a disk can go bad. Each takes a running node, and returns the function that
// ruins its disk once it has stopped.
var badDisks = map[string]func(*cluster, *node) func(){
	"empty":   func(_ *cluster, n *node) func() { return n.wipe },
	"old":     (*cluster).snapshotDisk,
	"damaged": func(_ *cluster, n *node) func() { return func() { n.rot("guilty") } },
}

func forEachBadDisk(t *testing.T, test func(t *testing.T, prepare func(*cluster, *node) func())) {
	t.Parallel()
	for name, prepare := range badDisks {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(t, prepare) })
	}
}

var afterFirst = Head{}.Next("s", []byte("first"))

// The case that stock etcd gets wrong (stock_test.go): a write is on a and b only, a is down, and b
// is back without it. b and the third node are a majority, and must not act as one.
func TestForgetfulNodeDoesNotMakeAQuorum(t *testing.T) {
	forEachBadDisk(t, func(t *testing.T, prepare func(*cluster, *node) func()) {
		for _, third := range []string{"cut off", "killed"} {
			t.Run(third, func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, 3)
				roles := c.roles()
				a, b, lagging := roles[0], roles[1], roles[2]
				a.write("first")
				c.expect("first", c.nodes...)
				spoil := prepare(c, b)
				c.signal(syscall.SIGSTOP, lagging)
				if lagging.side.Store(1); third == "killed" {
					c.kill(lagging)
				}
				a.write("guilty")
				c.kill(a, b)
				a.side.Store(2) // what a sent stays undelivered
				lagging.side.Store(0)
				spoil()
				c.start(b)
				if c.signal(syscall.SIGCONT, lagging); third == "killed" {
					c.start(lagging)
				}
				c.refuse(afterFirst, b, lagging)
				b.awaitReason("no answer from " + a.Peer.Name)

				a.side.Store(0)
				c.start(a)
				c.expect("first guilty", c.nodes...)
			})
		}
	})
}

func TestLiveQuorumReadmitsABadDisk(t *testing.T) {
	forEachBadDisk(t, func(t *testing.T, prepare func(*cluster, *node) func()) {
		c := startCluster(t, 3)
		roles := c.roles()
		spoil := prepare(c, roles[0])
		roles[0].write("guilty")
		c.kill(roles[0])
		spoil()
		roles[1].write("later")
		c.start(roles[0])
		c.expect("guilty later", roles[0])
		c.kill(roles[1]) // the readmitted node really votes
		roles[0].write("last")
		c.expect("guilty later last", roles[2])
	})
}

// With no pause after the last acknowledgement, that entry is in the logs but in no database yet.
func TestColdStartKeepsTheLastAcknowledgement(t *testing.T) {
	forEachBadDisk(t, func(t *testing.T, prepare func(*cluster, *node) func()) {
		c := startCluster(t, 3)
		var want []string
		for i, n := range c.nodes {
			spoil := prepare(c, n)
			want = append(want, fmt.Sprint("guilty", i))
			n.write(want[i])
			c.kill(c.nodes...)
			spoil()
			c.start(c.nodes...)
			c.expect(strings.Join(want, " "), c.nodes...)
		}
	})
}

func TestCrashesDuringReadmission(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	var want []string
	for round := range 6 {
		roles := c.roles()
		want = append(want, fmt.Sprint(round))
		roles[0].write(want[round])
		c.kill(roles[1])
		roles[1].wipe()
		admissions := strings.Count(c.log.String(), "admitting")
		c.start(roles[1])
		for deadline := time.Now().Add(timeout); strings.Count(c.log.String(), "admitting") == admissions && time.Now().Before(deadline); {
			time.Sleep(100 * time.Microsecond)
		}
		time.Sleep(time.Duration(round) * time.Millisecond) // so as to land between different steps
		c.kill(roles[round%3])
		c.start(roles[round%3])
		c.expect(strings.Join(want, " "), c.nodes...)
	}
}

func TestTwoOfFiveReturnAtOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	roles := c.roles()
	rollBack := c.snapshotDisk(roles[1])
	roles[0].write("first")
	c.kill(roles[0], roles[1])
	roles[0].wipe()
	rollBack()
	c.start(roles[0], roles[1])
	c.expect("first", c.nodes...)

	// One returns while another stays down.
	c.kill(roles[2], roles[3])
	c.start(roles[2])
	c.expect("first", roles[2])

	// However many voters have been replaced, two of five are not a majority.
	c.kill(roles[4], roles[0])
	c.refuse(afterFirst, roles[1], roles[2])
}

func TestTwoEmptyDisksWaitForAnOverride(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	kept, lost := c.nodes[2], c.nodes[:2]
	kept.write("first")
	if Override(t.Context(), kept.Dir) == nil {
		t.Error("a healthy cluster took an override")
	}
	c.kill(lost...)
	kept.side.Store(1)
	for _, n := range lost {
		n.wipe()
	}
	c.start(lost...)
	c.refuse(Head{}, lost...) // no new history beside the one that they cannot see
	kept.side.Store(0)
	kept.awaitReason("a majority of the disks is lost")
	c.refuse(afterFirst, c.nodes...)

	must(Override(t.Context(), lost[0].Dir))
	c.expect("first", c.nodes...)
}

func TestOverrideSetsAsideTheDiskThatItLeftOut(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	absent, restarted, survivor := c.nodes[0], c.nodes[1], c.nodes[2]
	absent.write("first")
	c.kill(absent, restarted)
	c.start(restarted)
	restarted.awaitReason("ledger override")
	survivor.awaitReason("without a leader")
	must(Override(t.Context(), restarted.Dir))
	restarted.write("second")
	c.start(absent)
	c.expect("first second", c.nodes...)
	if aside, _ := filepath.Glob(filepath.Join(absent.Dir, "aside-*")); len(aside) != 1 {
		t.Errorf("set aside: %v", aside)
	}
}

func TestDeposedLeaderNeitherWritesNorAnswers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	roles := c.roles()
	old := roles[0]
	old.write("first")
	c.signal(syscall.SIGSTOP, old)
	old.side.Store(1)
	roles[1].write("second")
	c.signal(syscall.SIGCONT, old) // it still believes that it leads
	c.refuse(afterFirst, old)
	old.side.Store(0)
	c.expect("first second", c.nodes...)
}

func TestCutOffLeaderAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader := c.roles()[0]
	leader.write("first")
	leader.side.Store(1)
	if resp := leader.do(request{Op: "append", Stream: "s", After: afterFirst, Data: []byte("alone")}); resp.Err == "" {
		t.Fatal("one node of three acknowledged an append")
	}
}

// The raft log of a node that stays up shows every set of voters that ever existed.
func TestQuorumNeverShrinksBelowAMajorityOfTheNodes(t *testing.T) {
	t.Parallel()
	for _, size := range []int{4, 5} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, size)
			roles := c.roles()
			witness, returning := roles[size-1], roles[:(size-1)/2]
			for range 3 {
				c.kill(returning...)
				c.start(returning...)
				c.awaitReady(c.nodes...)
			}
			witness.write("last")
			c.kill(c.nodes...)
			d := &disk{dir: witness.Dir, log: zap.NewNop()}
			_, log, err := d.readLog(d.path(currentDir))
			must(err)
			voters, changed := size, map[[2]uint64]bool{}
			for _, e := range log {
				var change raftpb.ConfChange
				if e.Type != raftpb.EntryConfChange || change.Unmarshal(e.Data) != nil || changed[[2]uint64{uint64(change.Type), change.NodeID}] {
					continue // etcd refuses a repeated step
				}
				changed[[2]uint64{uint64(change.Type), change.NodeID}] = true
				voters += map[raftpb.ConfChangeType]int{raftpb.ConfChangeAddNode: 1, raftpb.ConfChangeRemoveNode: -1}[change.Type]
				if majority(voters) < majority(size) {
					t.Fatalf("log entry %d leaves %d voters for %d nodes", e.Index, voters, size)
				}
			}
			if voters != size || len(changed) < 6*len(returning) {
				t.Errorf("%d voters after %d changes", voters, len(changed))
			}
		})
	}
}

func TestAnOverrideThatWasAskedOfAnEarlierProcessIsVoid(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(os.WriteFile(filepath.Join(dir, overrideAsked), nil, 0o600))
	openReady(t, Config{Dir: dir})
	if left, _ := filepath.Glob(filepath.Join(dir, "override-*")); len(left) > 0 {
		t.Errorf("it was kept or answered: %v", left)
	}
}
