package client

import (
	"net"
	"net/http"

	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
)

// connected is a node's client together with its connections.
type connected struct {
	apiconnect.AuditClient
	transport *http.Transport
}

// Wrap replaces each node's client by what wrap returns for it, so that a drill can delay or drop calls. It
// must be called before any call is made. hangUp closes the idle connections.
func (c *Client) Wrap(wrap func(index int, node apiconnect.AuditClient) apiconnect.AuditClient) (hangUp func()) {
	var transports []*http.Transport
	for i, node := range c.nodes {
		transports, c.nodes[i] = append(transports, node.(connected).transport), wrap(i, node)
	}
	return func() {
		for _, t := range transports {
			t.CloseIdleConnections()
		}
	}
}

// DialFrom makes calls come from a local address, so that a drill's hosts do not share one address's ports. It must be
// called before any call is made, and before Wrap.
func (c *Client) DialFrom(ip net.IP) {
	for _, node := range c.nodes {
		node.(connected).transport.DialContext = (&net.Dialer{Timeout: dialTimeout, LocalAddr: &net.TCPAddr{IP: ip}}).DialContext
	}
}
