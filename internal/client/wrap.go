package client

import (
	"net/http"

	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
)

// connected is a node's client together with its connections.
type connected struct {
	apiconnect.AuditClient
	transport *http.Transport
}

// Wrap puts something in the way of each node's calls, as a drill's network does. It must come
// before any call. hangUp closes the connections that are not in use.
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
