package main

import (
	"context"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
)

// holding is a node that is paused just as a revocation reaches it.
type holding struct {
	apiconnect.UnimplementedAuditHandler
	node apiconnect.AuditClient
	held chan *api.RevokeRequest
}

func (h holding) Revocations(ctx context.Context, request *api.RevocationsRequest) (*api.RevocationsResponse, error) {
	return h.node.Revocations(ctx, request)
}

func (h holding) Revoke(ctx context.Context, request *api.RevokeRequest) (*api.RevokeResponse, error) {
	h.held <- request
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAKeepThatWasGivenUpUndoesNoLaterRevocation(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 1)
	paused := holding{node: client.NodeAs(c.load(t, "operator-ana"), c.addresses[0]), held: make(chan *api.RevokeRequest, 1)}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	fixture.Must(t, err)
	defer listener.Close()
	_, handler := apiconnect.NewAuditHandler(paused)
	go http.Serve(c.load(t, "node-n1").Secure(listener), handler)

	key := c.reissue("host-h2")
	keep := background(t, "revoke", "host-h2", "--note=new", "--keep", key, "--timeout=10m",
		"--service", listener.Addr().String(), "--credential", filepath.Join(c.secrets, "operator-ana"))
	fixture.Eventually(t, "the request is on its way", func() bool { return len(paused.held) > 0 })
	kill(keep)
	expect(t, "revoke host-h2 --note leaked --timeout 1m"+c.as("operator-ana"), 0)
	if _, err := paused.node.Revoke(t.Context(), <-paused.held); err == nil || !strings.Contains(err.Error(), "recorded meanwhile") {
		t.Errorf("the late request gives %v", err)
	}
	expect(t, "status --timeout 1m --credential "+key+c.service, exitUsage, "revoked")
}

func TestANodeLeavesTheRevocationOfItsKeyToTheOthers(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t, 3)
	_, err := client.NodeAs(c.load(t, "operator-ana"), c.addresses[1]).Revoke(t.Context(), &api.RevokeRequest{Holder: "node-n1", Keep: "another", Note: "new"})
	if err == nil || !strings.Contains(err.Error(), "another node") {
		t.Errorf("n1 answers %v", err)
	}
	expect(t, "revoke --timeout 1m"+c.as("operator-ana"), 0, "No credential")
}
