package ledger

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
)

func TestADamagedProposalReachesNoDisk(t *testing.T) {
	t.Parallel()
	c, entry := startCluster(t, 3), "guilty"
	follower := c.roles()[1]
	c.damageOnce.Store(&entry)
	follower.write(entry)
	c.expect(entry, c.nodes...)
	if c.damageOnce.Load() != nil {
		t.Error("no message was damaged")
	}
}

func TestRaftGivesUpAStreamThatNobodyReads(t *testing.T) {
	t.Parallel()
	givenUp := make(chan struct{})
	stream := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		defer close(givenUp)
		for err := error(nil); err == nil; w.(http.Flusher).Flush() {
			_, err = w.Write(make([]byte, 1<<10))
		}
	})
	l := &Ledger{member: &member{etcd: &etcd.Node{Handler: stream}}}
	port := httptest.NewServer(http.HandlerFunc(l.serveRaft))
	defer port.Close()
	conn, err := net.Dial("tcp", port.Listener.Addr().String())
	must(err)
	defer conn.Close()
	fmt.Fprint(conn, "GET /raft/stream/message/1 HTTP/1.1\r\nHost: n0\r\n\r\n")
	select {
	case <-givenUp:
	case <-time.After(2 * timeout):
		t.Error("it is still writing")
	}
}
