package supervisor

import (
	"context"
	"log/slog"
	"net"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/client"
)

// movedChip is a service with a chip that was named in the host "old", and is now in "new".
type movedChip struct {
	apiconnect.UnimplementedAuditHandler
}

func (movedChip) Machine(_ context.Context, request *api.MachineRequest) (*api.MachineResponse, error) {
	if request.Machine == "spare" {
		return &api.MachineResponse{}, nil
	}
	return &api.MachineResponse{Named: true, Verdicts: []*api.Verdict{{Host: "old"}}}, nil
}

func (movedChip) Verdicts(context.Context, *api.VerdictsRequest) (*api.VerdictsResponse, error) {
	return &api.VerdictsResponse{}, nil
}

func (movedChip) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return &api.StatusResponse{Runs: []*api.RunStatus{{Run: "run"}}}, nil
}

func TestANamedChipsNewHostIsLeftOut(t *testing.T) {
	_, handler := apiconnect.NewAuditHandler(movedChip{})
	node := httptest.NewServer(handler)
	defer node.Close()
	service := client.Through("node", func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("tcp", node.Listener.Addr().String())
	})
	c := Config{Run: "run", Service: service, Need: 1, sampling: &sampling{}, Log: slog.Default()}
	if good, err := c.goodHosts(t.Context(), []string{"old", "new", "spare"}); !slices.Equal(good, []string{"spare"}) {
		t.Errorf("it takes %v: %v", good, err)
	}
}
