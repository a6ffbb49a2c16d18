// Package client calls the service through whichever of its nodes can answer.
//
// client.go picks the node and fails over. resume.go finds a checkpoint to resume from, and runs.go works out
// which run a folder or a name refers to. wrap.go lets a drill intercept the calls.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/checksum"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/typed"
)

// hedgeDelay is how long a call waits for one node before it asks the next as well. A paused node neither
// answers nor refuses.
const hedgeDelay, patientHedgeDelay = 800 * time.Millisecond, 2 * time.Second

const dialTimeout = 3 * time.Second

// Node is NodeAs without TLS.
func Node(address string) apiconnect.AuditClient { return NodeAs(nil, address) }

// NodeAs returns a client of the one node at address (HOST:PORT), with connections of its own. own is the
// caller's credential, or nil without TLS.
func NodeAs(own *credential.Credential, address string) apiconnect.AuditClient {
	return nodeThrough(own, address, (&net.Dialer{Timeout: dialTimeout}).DialContext)
}

// Dial makes a connection, as net.Dialer.DialContext does.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// Through returns a client of the one node that dial connects to. Errors call that node name.
func Through(name string, dial Dial) *Client {
	return &Client{addresses: []string{name}, nodes: []apiconnect.AuditClient{nodeThrough(nil, "localhost", dial)}}
}

func nodeThrough(own *credential.Credential, address string, dial Dial) apiconnect.AuditClient {
	transport, web, options := connection(own, dial)
	return connected{apiconnect.NewAuditClient(web, own.URL(address), options), transport}
}

// connection returns what any client of one node is made of.
func connection(own *credential.Credential, dial Dial) (*http.Transport, *http.Client, connect.ClientOption) {
	transport := &http.Transport{
		TLSClientConfig:     own.Client(),
		DialContext:         dial,
		MaxIdleConnsPerHost: 64,
		IdleConnTimeout:     time.Minute,
	}
	return transport, &http.Client{Transport: checksum.Transport{Transport: transport}},
		connect.WithClientOptions(connect.WithAcceptCompression("gzip", nil, nil), connect.WithInterceptors(retryDamaged(transport)))
}

// retryDamaged repeats a call once if it reached the node and brought no answer from the service. A flipped
// bit need not show as a wrong checksum: it may also make the message invalid HTTP.
func retryDamaged(transport *http.Transport) connect.UnaryInterceptorFunc {
	return func(call connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			response, err := call(ctx, request)
			failure, ok := errors.AsType[*net.OpError](err)
			unreachable := ok && failure.Op == "dial"
			if err == nil || connect.IsWireError(err) || unreachable || ctx.Err() != nil {
				return response, err
			}
			transport.CloseIdleConnections() // The rest of the damaged answer may still come on one.
			return call(ctx, request)
		}
	}
}

// Client is a client of all the service's nodes; use it through Call. It is safe for concurrent use.
type Client struct {
	own       *credential.Credential
	addresses []string
	nodes     []apiconnect.AuditClient
	preferred atomic.Int64
}

// New is NewAs without TLS.
func New(service string) (*Client, error) { return NewAs(nil, service) }

// NewAs returns a client of the nodes listed in service, as HOST:PORT,HOST:PORT,... own is the caller's
// credential, or nil without TLS.
func NewAs(own *credential.Credential, service string) (*Client, error) {
	return newOf(own, service, NodeAs)
}

func newOf(own *credential.Credential, service string, node func(*credential.Credential, string) apiconnect.AuditClient) (*Client, error) {
	addresses, err := typed.Addresses(service)
	if err != nil {
		return nil, fmt.Errorf("the service's address %w; give the nodes as A:7300,B:7300,C:7300", err)
	}
	c := &Client{own: own, addresses: addresses}
	for _, address := range addresses {
		c.nodes = append(c.nodes, node(own, address))
	}
	c.preferred.Store(rand.Int64N(int64(len(c.nodes))))
	return c, nil
}

// Addresses lists the nodes, each as HOST:PORT.
func (c *Client) Addresses() []string { return c.addresses }

// To returns a client of the given service with the same credential. If they share a node it has the nodes of both,
// and if c has them all it is c itself.
func (c *Client) To(service string) (*Client, error) {
	other, err := NewAs(c.own, service)
	known := func(address string) bool { return slices.Contains(c.addresses, address) }
	if err != nil || !slices.ContainsFunc(other.addresses, known) {
		return other, err
	}
	if more := slices.DeleteFunc(other.addresses, known); len(more) > 0 {
		return NewAs(c.own, strings.Join(slices.Concat(c.addresses, more), ","))
	}
	return c, nil
}

// Prefer makes calls begin at the node with this index, until another node gives the answer.
func (c *Client) Prefer(node int) { c.preferred.Store(int64(node)) }

// Call sends request with the given method, such as apiconnect.AuditClient.Verdicts. It begins at the node
// that last answered, and moves on to the next when one fails or is slow, asking each at most once. It
// returns a stale answer only if no node gave a fresh one. Every method is safe to repeat.
func Call[Request, Response any](ctx context.Context, c *Client,
	method func(apiconnect.AuditClient, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	return callHedging(ctx, c, method, request, hedgeDelay)
}

// CallPatiently is Call for one of many callers, who would otherwise treble the load of a service that is slow.
func CallPatiently[Request, Response any](ctx context.Context, c *Client,
	method func(apiconnect.AuditClient, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	return callHedging(ctx, c, method, request, patientHedgeDelay)
}

func callHedging[Request, Response any](ctx context.Context, c *Client,
	method func(apiconnect.AuditClient, context.Context, *Request) (*Response, error), request *Request, delay time.Duration,
) (*Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		node     int
		response *Response
		err      error
	}
	results := make(chan result, len(c.nodes))
	first, asked := int(c.preferred.Load()), 0
	askNext := func() {
		if asked == len(c.nodes) {
			return
		}
		node := (first + asked) % len(c.nodes)
		asked++
		go func() {
			response, err := method(c.nodes[node], ctx, request)
			results <- result{node, response, err}
		}()
	}

	var stale *Response
	var failures []string
	var denials []error
	hedge := time.NewTicker(delay)
	defer hedge.Stop()
	askNext()
	for answered := 0; answered < len(c.nodes); {
		select {
		case <-hedge.C:
		case r := <-results:
			answered++
			switch code := connect.CodeOf(r.err); {
			case r.err == nil && IsStale(r.response):
				stale = r.response
			case r.err == nil, code == connect.CodeNotFound, code == connect.CodeInvalidArgument:
				c.Prefer(r.node)
				return r.response, r.err
			case code == connect.CodePermissionDenied: // A node that is cut off has an old list of revocations.
				if denials = append(denials, r.err); len(denials) > len(c.nodes)/2 {
					return nil, r.err
				}
			case code == connect.CodeFailedPrecondition:
				exact, err := disambiguate(request, r.err)
				if err != nil {
					return nil, err
				}
				return Call(ctx, c, method, exact)
			case code == connect.CodeResourceExhausted:
				// Every node forwards to the same leader, so asking the others now would only multiply its
				// load.
				c.Prefer((r.node + 1) % len(c.nodes))
				return nil, r.err
			default:
				failures = append(failures, c.addresses[r.node]+": "+Message(r.err))
			}
		}
		askNext()
	}
	if len(denials) > 0 {
		return nil, denials[0]
	}
	if stale != nil {
		return stale, nil
	}
	return nil, connect.NewError(connect.CodeUnavailable, errors.New(strings.Join(failures, "; ")))
}

// CallOne is like Call, but asks only one node, and the next one the next time if that fails. It is for calls that
// can wait, when asking all could add to an overload.
func CallOne[Request, Response any](ctx context.Context, c *Client,
	method func(apiconnect.AuditClient, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	node := int(c.preferred.Load())
	response, err := method(c.nodes[node], ctx, request)
	if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
		c.Prefer((node + 1) % len(c.nodes))
	}
	return response, err
}

// IsStale reports whether a response says that it may be out of date. The status of a full ledger does not count:
// no other node has a better one, and it reports that as a problem.
func IsStale(response any) bool {
	if status, ok := response.(*api.StatusResponse); ok && status.GetFull() {
		return false
	}
	r, ok := response.(interface{ GetStale() bool })
	return ok && r.GetStale()
}

// Message returns an error's text without Connect's code.
func Message(err error) string {
	if e, ok := err.(*connect.Error); ok {
		return e.Message()
	}
	return err.Error()
}

// AllVerdicts returns all of a run's verdicts, by joining the pages that fetch returns. fetch is, for
// example, a node's Verdicts method. The list only grows, and in the same order on every node, so the result
// is as fresh as its last page.
func AllVerdicts(ctx context.Context, run string,
	fetch func(context.Context, *api.VerdictsRequest) (*api.VerdictsResponse, error),
) (*api.VerdictsResponse, error) {
	all := &api.VerdictsResponse{}
	for token := ""; ; {
		page, err := fetch(ctx, &api.VerdictsRequest{Run: run, PageToken: token})
		if err != nil {
			return nil, err
		}
		all.Verdicts, all.Stale = append(all.Verdicts, page.Verdicts...), page.Stale
		all.Doubtful = cmp.Or(all.Doubtful, page.Doubtful)
		if token = page.NextPageToken; token == "" {
			return all, nil
		}
	}
}
