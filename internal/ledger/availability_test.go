package ledger

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/checksum"
)

// stillOpen marks an expected failure: it passes while a known bug shows, and fails once it is gone.
func stillOpen(t *testing.T, shows bool) {
	t.Helper()
	if !shows {
		t.Error("this known bug no longer shows: make the test require that, and take it out of the README's known issues")
	}
}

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
	chosen := false
	eventually(t, "a start", func() bool {
		chosen = strings.Contains(c.log.String(), "MiB free") && !strings.Contains(c.log.String(), "could not copy")
		return chosen || c.nodes[1].status().Ready
	})
	stillOpen(t, chosen)
}

func TestARunningNodeIsNotMovedWhileTheQuorumNeedsIt(t *testing.T) {
	rs, _ := stopped("h:5:9 - h:5:9")
	for name, r := range rs {
		r.Phase, r.Status.Ready = running, true
		rs[name] = r
	}
	err := checkQuorumAfter(rs["n0"].DiskState.Roster, "n2", voter{Peer{"n2", "new:1"}, 9}, rs)
	stillOpen(t, !errors.Is(err, ErrInvalid))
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
	stillOpen(t, err == nil)
}
