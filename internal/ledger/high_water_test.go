package ledger

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/replayaudit/replayaudit/internal/fixture"
)

// rolledBack returns stopped nodes whose disks all lack "guilty", and a function that brings the first one's back.
func rolledBack(t *testing.T, size int) (c *cluster, bringBack func()) {
	c = startCluster(t, size)
	c.nodes[0].write("first")
	c.expect("first", c.nodes...)
	var rollBacks []func()
	for _, n := range c.nodes {
		rollBacks = append(rollBacks, c.snapshotDisk(n))
	}
	c.nodes[0].write("guilty")
	c.expect("first guilty", c.nodes...)
	c.stop(c.nodes...)
	bringBack = c.snapshotDisk(c.nodes[0])
	for _, rollBack := range rollBacks {
		rollBack()
	}
	return c, bringBack
}

func TestDisksThatWereAllRolledBackWaitForANewerOne(t *testing.T) {
	t.Parallel()
	c, bringBack := rolledBack(t, 3)
	loseMarks(c.nodes[:2]...) // One is enough.
	c.start(c.nodes...)
	for _, n := range c.nodes {
		n.awaitReason("older than the ledger that n2 last served")
	}
	c.kill(c.nodes[0])
	bringBack()
	c.start(c.nodes[0])
	c.expect("first guilty", c.nodes...)
}

func TestALoneNodeStartsFromARolledBackDiskOnlyByAnOverride(t *testing.T) {
	t.Parallel()
	c, _ := rolledBack(t, 1)
	n := c.nodes[0]
	c.start(n)
	n.awaitReason("older than the ledger")
	must(Override(t.Context(), n.Dir))
	c.expect("first", n)
	c.kill(n)
	c.start(n)
	c.expect("first", n)
}

func TestKnownBugMachinesThatWereAllRolledBackForgetTheirVerdicts(t *testing.T) {
	t.Parallel()
	c, _ := rolledBack(t, 1)
	n := c.nodes[0]
	loseMarks(n)
	c.start(n)
	var s Status
	eventually(t, "a start or a refusal", func() bool { s = n.status(); return s.Ready || strings.Contains(s.Reason, "override") })
	fixture.StillOpen(t, s.Ready && len(n.readAll("s")) == 1)
}

func TestAHighWaterMarkThatCannotBeReadOrWrittenStopsNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	n := c.nodes[0]
	must(os.Mkdir(n.HighWaterFile, 0o700))
	c.start(n)
	n.write("first")
	c.stop(n)
	c.start(n)
	c.expect("first", n)
}

func TestPlanBootstrapHoldsTheBestDiskAgainstTheHighWaterMark(t *testing.T) {
	for _, each := range []struct {
		disks, history string
		starts         bool
	}{
		{"h:5:8 h:5:9 empty", "h", true},
		{"h:6:2 h:5:8 h:5:8", "h", true},
		{"h:5:8 h:5:8 empty", "h", false},
		{"h:4:99 h:4:99 h:4:99", "h", false},
		{"h:1:1 empty empty", "h", false}, // as it was at its first start
		{"h:5:8! h:5:8 h:5:8", "h", true},
		{"h/x:5:1 h/x:5:1 h:5:1", "h", true}, // an override that the last node has missed
		{"h:9:9 h:9:9 h:9:9", "h/x", false},  // all are from before an override
		{"g:1:1 empty empty", "h", true},     // a restore
		{"empty empty empty", "h", true},     // with a permit
	} {
		rs, peers := stopped(each.disks)
		last := rs["n2"]
		last.HighWater = highWater{History: each.history, End: position{5, 9}}
		rs["n2"] = last
		if _, err := planBootstrap(rs, peers); (err == nil) != each.starts {
			t.Errorf("%v: %v", each, err)
		}
	}
}

func TestPlanBootstrapTakesNoLedgerThatTheNodesHaveLeft(t *testing.T) {
	for _, each := range []struct {
		disks, marks string
		starts       bool
	}{
		{"h:5:9 h:5:9 h:5:9", "g g g", false},          // all are from before a restore
		{"h:5:9 h:5:9 h:5:9", "h g g", false},          // which the first node missed
		{"h:5:9 h:5:9 h:5:9", "- - g", false},          // and of which one mark is left
		{"g:5:9 g:5:9 empty", "g g h", true},           // the last node has yet to join the restored ledger
		{"g:1:1 empty empty", "h h h", true},           // a restore
		{"h/y:5:9 h/y:5:9 h:5:1", "h/y h/y h/x", true}, // an override, after another was rolled back
	} {
		rs, peers := stopped(each.disks)
		for i, history := range strings.Fields(each.marks) {
			r := rs[peers[i].Name]
			r.HighWater = highWater{History: strings.TrimPrefix(history, "-")}
			rs[peers[i].Name] = r
		}
		if _, err := planBootstrap(rs, peers); (err == nil) != each.starts {
			t.Errorf("%v: %v", each, err)
		}
	}
}

// hangMarks puts pipes in place of the nodes' marks, since to open one waits for its other end. It returns the marks.
func hangMarks(nodes ...*node) (marks [][]byte) {
	for _, n := range nodes {
		mark, _ := os.ReadFile(n.HighWaterFile)
		must(syscall.Mkfifo(n.HighWaterFile+".pipe", 0o600))
		must(os.Rename(n.HighWaterFile+".pipe", n.HighWaterFile))
		marks = append(marks, mark)
	}
	return marks
}

func TestNodesStartAndStopThoughTheirMarksHang(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.nodes[0].write("first")
	c.stop(c.nodes...)
	hangMarks(c.nodes[1:]...)
	c.start(c.nodes...)
	c.expect("first", c.nodes...)
	c.kill(c.nodes[0], c.nodes[1]) // The third must stop, to compare disks.
	c.start(c.nodes[0], c.nodes[1])
	c.expect("first", c.nodes...)
}

func TestANodeThatKeepsRunningStandsInWhileEveryMarkHangs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.nodes[0].write("first")
	eventually(t, "each node has a mark", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { mark, _ := os.ReadFile(n.HighWaterFile); return len(mark) == 0 })
	})
	hangMarks(c.nodes...)
	c.nodes[0].write("second")
	c.kill(c.nodes[1:]...)
	c.start(c.nodes[1:]...)
	c.expect("first second", c.nodes...)
}

func TestRolledBackDisksWaitForAMarkThatIsSlow(t *testing.T) {
	t.Parallel()
	c, _ := rolledBack(t, 1)
	n, marks := c.nodes[0], hangMarks(c.nodes...)
	c.start(n)
	n.awaitReason("cannot read its high-water mark yet")
	must(os.WriteFile(n.HighWaterFile, marks[0], 0o600))
	n.awaitReason("older than the ledger")
}
