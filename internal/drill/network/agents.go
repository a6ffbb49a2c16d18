package network

import (
	"context"
	"errors"
	"hash/crc32"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/drill/process"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// Uplink is the set of proxies between one host's agent and the nodes.
type Uplink struct {
	// Addresses are where the agent reaches each node.
	Addresses []string

	network *Network
	host    string
	late    chan struct{} // Bounds the requests that are being delayed or duplicated.

	mu   sync.Mutex
	seen map[string]bool
	sent []string // Records that passed, oldest first.
}

const (
	rememberedRecords = 20_000
	maxLateRequests   = 64
)

var errLost = connect.NewError(connect.CodeUnavailable, errors.New("connection reset"))

// Link returns an Uplink for a host that calls its Submit method directly. It starts no proxy, and remembers
// no records.
func (n *Network) Link(host string) *Uplink {
	return &Uplink{network: n, host: host, late: make(chan struct{}, maxLateRequests)}
}

// ProxyAgent starts a proxy from host to each of the nodes, whose names are given in the same order.
func (n *Network) ProxyAgent(host string, names []string, nodes []apiconnect.AuditClient) (*Uplink, error) {
	u := n.Link(host)
	u.seen = map[string]bool{}
	for i, node := range nodes {
		listener, err := n.listen()
		if err != nil {
			return nil, err
		}
		submit := func(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
			return u.Submit(ctx, names[i], node, request)
		}
		server := &http.Server{Handler: connect.NewUnaryHandlerSimple(apiconnect.AuditSubmitProcedure, submit)}
		n.closeAtEnd(server)
		go server.Serve(listener)
		u.Addresses = append(u.Addresses, listener.Addr().String())
	}
	return u, nil
}

// Submit passes a request on to node, whose name on the network is name, subject to the faults on that link.
func (u *Uplink) Submit(ctx context.Context, name string, node apiconnect.AuditClient, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	there, ok := u.network.awaitOpen(ctx, u.host, name)
	if !ok || !process.Sleep(ctx, there.latency) {
		return nil, errLost
	}
	if slices.ContainsFunc(request.Lists, func(l *api.SharedList) bool { return l.Digest != nil }) && (len(there.drops) > 0 || u.seen != nil) {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("the drill must read these records; send them whole"))
	}
	all, dropped := request.Records, make([]bool, len(request.Records))
	for i, record := range all {
		dropped[i] = matches(record, there.drops)
	}
	request = without(request, dropped)
	if u.seen != nil {
		u.remember(request.Records)
	}
	if there.duplicated || there.overtaken > 0 {
		u.deliverLate(node, request, there.overtaken)
	}
	if there.lost || there.overtaken > 0 {
		return nil, errLost // The agent retries, and its retry overtakes the delayed request.
	}
	response, err := node.Submit(ctx, request)
	back, ok := u.network.awaitOpen(ctx, name, u.host)
	if err != nil || !ok || back.lost || !process.Sleep(ctx, back.latency) {
		return nil, errors.Join(err, errLost)
	}
	// A dropped record gets the receipt `held`. A network can lose a record, but cannot make the service say
	// that it was settled.
	for i := range all {
		if dropped[i] && i <= len(response.Receipts) {
			response.Receipts = slices.Insert(response.Receipts, i, &api.Receipt{Outcome: api.Receipt_held})
		}
	}
	return response, nil
}

// without returns a request without some of its records.
func without(request *api.SubmitRequest, dropped []bool) *api.SubmitRequest {
	if !slices.Contains(dropped, true) {
		return request
	}
	rest := proto.CloneOf(request)
	rest.Records, rest.Checksums, rest.Lists = nil, nil, nil
	for i, record := range request.Records {
		if !dropped[i] {
			rest.Records, rest.Checksums = append(rest.Records, record), append(rest.Checksums, crc32.ChecksumIEEE(record))
		}
	}
	return rest
}

func matches(record []byte, tests []func(*pb.Evidence) bool) bool {
	evidence := &pb.Evidence{}
	return len(tests) > 0 && proto.Unmarshal(record, evidence) == nil &&
		slices.ContainsFunc(tests, func(test func(*pb.Evidence) bool) bool { return test(evidence) })
}

// deliverLate sends a copy of a request in the background after delay, and discards the answer.
func (u *Uplink) deliverLate(node apiconnect.AuditClient, request *api.SubmitRequest, delay time.Duration) {
	select {
	case u.late <- struct{}{}:
	default:
		return
	}
	go func() {
		defer func() { <-u.late }()
		ctx, cancel := context.WithTimeout(u.network.ctx, 5*time.Second)
		defer cancel()
		process.Sleep(ctx, delay)
		_, _ = node.Submit(ctx, request) // Nobody waits for this answer.
	}()
}

func (u *Uplink) remember(records [][]byte) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, record := range records {
		if text := string(record); !u.seen[text] && len(u.sent) < rememberedRecords {
			u.seen[text], u.sent = true, append(u.sent, text)
		}
	}
}

// Sent returns the records that have passed and match, oldest first.
func (u *Uplink) Sent(match func(*pb.Evidence) bool) [][]byte {
	u.mu.Lock()
	defer u.mu.Unlock()
	var records [][]byte
	for _, text := range u.sent {
		if record := []byte(text); matches(record, []func(*pb.Evidence) bool{match}) {
			records = append(records, record)
		}
	}
	return records
}
