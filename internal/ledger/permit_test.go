package ledger

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

const needsInit = "run `replayaudit ledger init --data "

func newClusterThatNeedsInit(t *testing.T, size int) *cluster {
	c := newCluster(t, size)
	for _, n := range c.nodes {
		n.NeedsInit = true
	}
	return c
}

func (n *node) hasPermit() bool {
	_, err := os.Stat(filepath.Join(n.Dir, permitFile))
	return err == nil
}

func TestInitOnAnyOneWaitingNodeBeginsTheLedger(t *testing.T) {
	t.Parallel()
	c := newClusterThatNeedsInit(t, 3)
	c.start(c.nodes...)
	for _, n := range c.nodes {
		n.awaitReason(needsInit)
	}
	must(Init(c.nodes[2].Dir))
	c.nodes[0].write("first")
	c.expect("first", c.nodes...)
	for _, n := range c.nodes {
		if err := Init(n.Dir); !errors.Is(err, ErrInvalid) || n.hasPermit() {
			t.Errorf("%s keeps or takes a permit: %v", n.Peer.Name, err)
		}
	}
}

// Else a node that died before it joined could begin a second ledger, once the other disks were lost.
func TestOfTwoPermitsOneIsGivenUpBeforeTheLedgerBegins(t *testing.T) {
	t.Parallel()
	c := newClusterThatNeedsInit(t, 3)
	for _, n := range c.nodes[1:] {
		must(Init(n.Dir))
		c.start(n)
	}
	eventually(t, "n2 to give its permit up", func() bool { return !c.nodes[2].hasPermit() })
	c.kill(c.nodes[1]) // The other outlasts a restart.
	c.start(c.nodes[:2]...)
	c.awaitReady(c.nodes...)

	rs, _ := stopped("empty empty")
	for name, r := range rs {
		r.MayBegin = true
		rs[name] = r
	}
	if l := (&Ledger{cfg: Config{NeedsInit: true}}); l.checkPermit(bootstrapPlan{source: "n0"}, rs) == nil {
		t.Error("a ledger begins while another node holds a permit")
	}
}

func TestInitOnAnEmptyNodeOfAUsedClusterChangesNothing(t *testing.T) {
	t.Parallel()
	c := newClusterThatNeedsInit(t, 3)
	first := c.nodes[0]
	must(Init(first.Dir))
	c.start(c.nodes...)
	first.write("first")
	c.expect("first", c.nodes...)
	c.kill(c.nodes...)
	first.wipe()
	must(Init(first.Dir))
	c.start(c.nodes[:2]...)
	eventually(t, "the permit to be given up", func() bool { return !first.hasPermit() })
	c.start(c.nodes[2])
	c.expect("first", c.nodes...)
}

func TestAPermitOnAnImageOfTheDiskBeginsNoSecondLedger(t *testing.T) {
	t.Parallel()
	c := newClusterThatNeedsInit(t, 1)
	n := c.nodes[0]
	must(Init(n.Dir))
	image := t.TempDir()
	must(os.CopyFS(image, os.DirFS(n.Dir)))
	c.start(n)
	n.write("guilty")
	c.kill(n)
	n.wipe()
	must(os.CopyFS(n.Dir, os.DirFS(image)))
	c.start(n)
	n.awaitReason(needsInit)
	must(Init(n.Dir))
	c.expect("", n)
}

func TestAPermitThatIsOldOrUnreadableIsVoid(t *testing.T) {
	l := &Ledger{disk: &disk{dir: t.TempDir()}}
	ago := func(d time.Duration) string { return time.Now().Add(-d).Format(time.RFC3339) }
	for text, isGood := range map[string]bool{ago(permitFor / 2): true, ago(2 * permitFor): false, ago(-2 * permitFor): false, "": false, "yes": false} {
		must(os.WriteFile(l.disk.path(permitFile), []byte(text), 0o600))
		if l.readPermit().IsZero() == isGood {
			t.Errorf("is %q good? Want %v", text, isGood)
		}
	}
}
