package ledger

import (
	"net/http"
	"strings"
	"time"

	"github.com/replayaudit/replayaudit/internal/checksum"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/ledger/etcd"
)

// FromHeader names the node that sent a request to a peer port.
const FromHeader = "X-Replayaudit-From"

// maxPeerRequestBytes is more than any call that a node forwards, and any message of raft's but a snapshot.
const maxPeerRequestBytes = 16 << 20

// peerNet is how nodes reach each other. Raft, admission and forwarding all take their URL scheme and HTTP
// client from here.
type peerNet struct {
	own *credential.Credential
}

func (n peerNet) url(addr string) string { return n.own.URL(addr) }

// forRaft adapts a transport that etcd dials with. Without TLS it adds checksums, since the leader would commit a
// damaged proposal to every disk.
func (n peerNet) forRaft(t *http.Transport) http.RoundTripper {
	if n.own.ShunRevoked(t); n.own != nil {
		return t
	}
	return checksummedRaft{t}
}

type checksummedRaft struct{ *http.Transport }

func (c checksummedRaft) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/raft/snapshot" { // It is too large to buffer, and the entries' own hashes show its damage.
		return c.Transport.RoundTrip(r)
	}
	return checksum.Transport(c).RoundTrip(r)
}

// streamTimeout is that of etcd's own listener.
const streamTimeout = 5 * time.Second

// impatientWriter gives up on a write that is stuck. Raft takes no new stream from a peer while it is writing to the old
// one, and the kernel needs a quarter of an hour to find that dead.
type impatientWriter struct {
	http.ResponseWriter
	timeout time.Duration
}

func (w impatientWriter) renew() *http.ResponseController {
	c := http.NewResponseController(w.ResponseWriter)
	_ = c.SetWriteDeadline(time.Now().Add(w.timeout)) // If the connection is closed, the write fails too.
	return c
}

func (w impatientWriter) Write(data []byte) (int, error) {
	w.renew()
	return w.ResponseWriter.Write(data)
}

// Flush leaves its error to the next Write.
func (w impatientWriter) Flush() { _ = w.renew().Flush() }

// peerRoles says who may use a path of the peer port.
func peerRoles(path string) []credential.Role {
	if strings.HasPrefix(path, "/ledger/") {
		return []credential.Role{credential.Operator, credential.Node}
	}
	return []credential.Role{credential.Node}
}

func (n peerNet) client(from string) (*http.Client, error) {
	t, err := etcd.NewTransport(time.Second)
	if err != nil {
		return nil, err
	}
	t.Proxy, t.MaxIdleConnsPerHost, t.IdleConnTimeout = nil, 256, time.Minute
	n.own.ShunRevoked(t)
	return &http.Client{Transport: fromTransport{from, t}}, nil
}

// fromTransport adds FromHeader and a checksum to every request.
type fromTransport struct {
	from string
	*http.Transport
}

func (s fromTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(FromHeader, s.from)
	return checksum.Transport{Transport: s.Transport}.RoundTrip(r)
}

// Handle serves pattern (as in http.ServeMux) on the peer port. Paths under /ledger/ and /raft are taken.
// A later call for the same pattern replaces the handler.
func (l *Ledger) Handle(pattern string, h http.Handler) {
	if _, replaced := l.handlers.Swap(pattern, h); !replaced {
		l.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			now, _ := l.handlers.Load(pattern)
			now.(http.Handler).ServeHTTP(w, r)
		})
	}
}

// PeerClient reaches other nodes' peer ports. It has no timeout: give each request a deadline.
func (l *Ledger) PeerClient() *http.Client { return l.client }

// PeerURL is the base URL, without a final slash, of a node's peer port.
func (l *Ledger) PeerURL(p Peer) string { return l.net.url(p.Addr) }
