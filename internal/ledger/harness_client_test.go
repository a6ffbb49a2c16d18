package ledger

import (
	"bytes"
	"encoding/gob"
	"net/http"
	"strings"
	"testing"
	"time"
)

var testClient = &http.Client{Timeout: 2 * requestTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

func (n *node) do(req request) (resp response) {
	var body bytes.Buffer
	must(gob.NewEncoder(&body).Encode(req))
	r, err := testClient.Post("http://"+n.PeerListen+"/test", "application/octet-stream", &body)
	if err == nil {
		defer r.Body.Close()
		err = gob.NewDecoder(r.Body).Decode(&resp)
	}
	if err != nil {
		resp.Err = err.Error()
	}
	return resp
}

func (n *node) status() Status { return n.do(request{}).Status }

func (n *node) remote() *Remote {
	r, err := NewRemote(n.PeerListen, nil)
	must(err)
	return r
}

func eventually(t testing.TB, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !happened(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited %v for %s", timeout, what)
		}
	}
}

func (c *cluster) awaitReady(nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		eventually(c.t, n.Peer.Name+" to serve", func() bool { return n.do(request{Op: "head", Stream: "s"}).Err == "" })
	}
}

func (n *node) awaitReason(part string) {
	n.t.Helper()
	eventually(n.t, n.Peer.Name+" to say "+part, func() bool { return strings.Contains(n.status().Reason, part) })
}

// roles returns the leader first.
func (c *cluster) roles() []*node {
	var roles []*node
	eventually(c.t, "a leader", func() bool {
		for i, n := range c.nodes {
			if n.status().Leader == n.Peer {
				roles = append(append(roles, c.nodes[i:]...), c.nodes[:i]...)
				return true
			}
		}
		return false
	})
	return roles
}

// write appends data to stream "s", once, and returns when that is acknowledged.
func (n *node) write(data string) {
	n.t.Helper()
	var before, resp response
	eventually(n.t, "a head", func() bool { before = n.do(request{Op: "head", Stream: "s"}); return before.Err == "" })
	eventually(n.t, "an append", func() bool {
		resp = n.do(request{Op: "append", Stream: "s", After: before.Head, Data: []byte(data)})
		return resp.Err == "" || resp.Conflict && n.do(request{Op: "head", Stream: "s"}).Head == before.Head.Next("s", []byte(data))
	})
}

func (n *node) readAll(stream string) (entries []Entry) {
	n.t.Helper()
	var after Head
	eventually(n.t, n.Peer.Name+" to answer", func() bool {
		resp := n.do(request{Op: "read", Stream: stream, After: after})
		for _, e := range resp.Entries {
			entries, after = append(entries, e), e.Head
		}
		return resp.Err == "" && len(resp.Entries) == 0
	})
	return entries
}

// expect checks the first answer of each node, so a stale one is not hidden by a retry.
func (c *cluster) expect(want string, nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		var resp response
		eventually(c.t, n.Peer.Name+" to answer", func() bool { resp = n.do(request{Op: "read", Stream: "s"}); return resp.Err == "" })
		var got []string
		for _, e := range resp.Entries {
			got = append(got, string(e.Data))
		}
		if strings.Join(got, " ") != want {
			c.t.Fatalf("%s holds %q, want %q", n.Peer.Name, got, want)
		}
	}
}

// refuse checks, for longer than two elections take, that the nodes neither answer nor acknowledge.
func (c *cluster) refuse(after Head, nodes ...*node) {
	c.t.Helper()
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		for _, n := range nodes {
			for _, op := range []string{"head", "append"} {
				if resp := n.do(request{Op: op, Stream: "s", After: after, Data: []byte("refused")}); resp.Err == "" {
					c.t.Fatalf("%s answered %s with entry %d, and should have refused", n.Peer.Name, op, resp.Head.Seq)
				}
			}
		}
	}
}
