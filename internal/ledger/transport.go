package ledger

import (
	"net"
	"net/http"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
)

// FromHeader names the node that sent a request to a peer port.
const FromHeader = "X-Replayaudit-From"

// peerNet is how nodes reach each other. Raft, admission and forwarding all take their listener,
// scheme and client from here, so filling in tls secures them all.
type peerNet struct {
	tls transport.TLSInfo
}

func (n peerNet) url(addr string) string {
	if n.tls.Empty() {
		return "http://" + addr
	}
	return "https://" + addr
}

func (n peerNet) listen(addr string) (net.Listener, error) {
	if n.tls.Empty() {
		return net.Listen("tcp", addr)
	}
	return transport.NewListener(addr, "https", &n.tls)
}

func (n peerNet) client(from string) (*http.Client, error) {
	t, err := transport.NewTransport(n.tls, time.Second)
	if err != nil {
		return nil, err
	}
	t.Proxy, t.MaxIdleConnsPerHost, t.IdleConnTimeout = nil, 256, time.Minute
	return &http.Client{Transport: signed{from, t}}, nil
}

type signed struct {
	from string
	*http.Transport
}

func (s signed) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set(FromHeader, s.from)
	return s.Transport.RoundTrip(r)
}

// Handle serves pattern (as in http.ServeMux) on the peer port. Paths under /ledger/ and /raft are taken.
func (l *Ledger) Handle(pattern string, h http.Handler) { l.mux.Handle(pattern, h) }

// PeerClient reaches other nodes' peer ports. It has no timeout: give each request a deadline.
func (l *Ledger) PeerClient() *http.Client { return l.client }

// PeerURL is the base URL, without a final slash, of a node's peer port.
func (l *Ledger) PeerURL(p Peer) string { return l.net.url(p.Addr) }
