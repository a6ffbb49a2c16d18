package ledger

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/checksum"
)

func TestAColdStartPassesOverAFullDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	full := c.nodes[0]
	full.write("first")
	c.expect("first", c.nodes...)
	c.kill(c.nodes...)
	// Give all the same log, so that the first name wins.
	for _, n := range c.nodes[1:] {
		n.wipe()
		must(os.CopyFS(n.Dir, os.DirFS(full.Dir)))
	}
	c.start(full)
	full.awaitReason("no answer from")
	full.do(request{Op: "fill the disk"})
	c.start(c.nodes[1:]...)
	c.expect("first", c.nodes[1:]...)
}

// A client passes over a stale answer, so it is not enough that the leader knows.
func TestFollowersKnowWhenEveryDiskIsFull(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	for _, n := range c.nodes {
		n.do(request{Op: "fill the disk"})
	}
	for _, n := range c.nodes {
		eventually(t, n.Peer.Name+" to know that appends are refused", func() bool {
			return n.do(request{Op: "may refuse"}).Err == ErrFull.Error()
		})
	}
}

func TestARunningNodeIsNotMovedWhileTheQuorumNeedsIt(t *testing.T) {
	rs, _ := stopped("h:5:9 - h:5:9")
	for name, r := range rs {
		r.Phase, r.Status.Ready = running, true
		rs[name] = r
	}
	err := checkQuorumAfter(rs["n0"].DiskState.Roster, "n2", voter{Peer{"n2", "new:1"}, 9}, rs)
	if !errors.Is(err, ErrInvalid) {
		t.Errorf("moving a node that the quorum needs: %v", err)
	}
	if err := checkQuorumAfter(rs["n0"].DiskState.Roster, "n1", voter{Peer{"n1", "new:1"}, 9}, rs); err != nil {
		t.Errorf("moving the node that is down: %v", err)
	}
}

func TestABackupThatStallsEnds(t *testing.T) {
	t.Parallel()
	paused := httptest.NewServer(checksum.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Write(make([]byte, 1<<20))
		http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}), 1<<20))
	t.Cleanup(paused.Close)
	remote, err := NewRemote(paused.URL, nil)
	must(err)
	backup, err := remote.Backup(t.Context())
	must(err)
	ended := make(chan error, 1)
	go func() { _, err := io.Copy(io.Discard, backup); ended <- err }()
	select {
	case err = <-ended:
	case <-time.After(timeout):
	}
	if !errors.Is(err, ErrUnavailable) {
		t.Errorf("after a long silence: %v", err)
	}
}
