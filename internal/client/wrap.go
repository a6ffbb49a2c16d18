package client

import (
	"context"
	"net"
	"net/http"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/credential"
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

// NewSubmitter is NewAs for one of a drill's many hosts. It can only call Submit, and so takes a tenth of the memory.
// Its calls come from a local address, unless that is nil.
func NewSubmitter(own *credential.Credential, service string, from net.Addr) (*Client, error) {
	return newOf(own, service, func(own *credential.Credential, address string) apiconnect.AuditClient {
		transport, web, options := connection(own, (&net.Dialer{Timeout: dialTimeout, LocalAddr: from}).DialContext)
		return connected{submitter{call: connect.NewClient[api.SubmitRequest, api.SubmitResponse](web, own.URL(address)+apiconnect.AuditSubmitProcedure, options)}, transport}
	})
}

type submitter struct {
	apiconnect.AuditClient
	call *connect.Client[api.SubmitRequest, api.SubmitResponse]
}

func (s submitter) Submit(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	response, err := s.call.CallUnary(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}
