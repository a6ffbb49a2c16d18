package server_test

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/server"
)

// node is a cluster of one, on a real socket and disk. The tests of cmd/replayaudit have clusters
// of several processes.
type node struct {
	apiconnect.AuditClient
	t       testing.TB
	address string
}

var quiet = slog.New(slog.DiscardHandler)

func openLedger(t testing.TB) *ledger.Ledger {
	l, err := ledger.Open(context.Background(), ledger.Config{Dir: t.TempDir(), Log: quiet})
	fixture.Must(t, err)
	t.Cleanup(l.Close)
	return l
}

func startNode(t testing.TB, l *ledger.Ledger, config server.Config) *node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	fixture.Must(t, err)
	config.Log = quiet
	ended := make(chan error)
	go func() { ended <- server.Serve(t.Context(), listener, l, config) }()
	t.Cleanup(func() { fixture.Must(t, <-ended) })
	n := &node{t: t, address: listener.Addr().String()}
	n.AuditClient = client.Node(n.address)
	fixture.Eventually(t, "the node is ready", func() bool {
		response, err := http.Get("http://" + n.address + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	return n
}

func alone(t *testing.T) *node {
	t.Parallel()
	return startNode(t, openLedger(t), server.Config{})
}

func submission(t testing.TB, evidence ...*pb.Evidence) *api.SubmitRequest {
	request := &api.SubmitRequest{Run: evidence[0].Run}
	for _, e := range evidence {
		data, err := proto.Marshal(e)
		fixture.Must(t, err)
		request.Records = append(request.Records, data)
	}
	return request
}

func (n *node) submit(evidence ...*pb.Evidence) *api.SubmitResponse {
	n.t.Helper()
	response, err := n.Submit(n.t.Context(), submission(n.t, evidence...))
	fixture.Must(n.t, err)
	return response
}

// certify writes a checkpoint of "run" and reports it.
func (n *node) certify(folder string, step uint32, grade pb.Grade) *pb.Checkpoint {
	c := fixture.Checkpoint(n.t, folder, step)
	n.submit(fixture.Reports("run", step, grade, c)...)
	return c
}

func (n *node) newest(accept pb.Grade) *api.NewestCleanResponse {
	n.t.Helper()
	response, err := n.NewestClean(n.t.Context(), &api.NewestCleanRequest{Run: "run", Accept: accept})
	fixture.Must(n.t, err)
	return response
}

func (n *node) feedback() *pb.Feedback {
	response, err := n.Submit(n.t.Context(), &api.SubmitRequest{Run: "run"})
	fixture.Must(n.t, err)
	return response.Feedback
}
