package client

import (
	"context"
	"errors"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
)

// keeper is a node that accepts the caller's credential, or does not.
type keeper struct {
	apiconnect.AuditClient
	accepts bool
}

func (k keeper) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	if !k.accepts {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("revoked"))
	}
	return &api.StatusResponse{}, nil
}

func TestOneNodesDenialIsNotFinal(t *testing.T) {
	for _, others := range []bool{true, false} {
		c := &Client{addresses: make([]string, 3), nodes: []apiconnect.AuditClient{keeper{}, keeper{accepts: others}, keeper{accepts: others}}}
		_, err := Call(t.Context(), c, apiconnect.AuditClient.Status, &api.StatusRequest{})
		if others && err != nil || !others && connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("the others accept it: %v, and the call gives %v", others, err)
		}
	}
}

func TestAClientTakesOnTheNodesThatAJobAdds(t *testing.T) {
	c, err := New("a:1,b:1")
	joined, failed := c.To("b:1,c:1")
	same, _ := c.To("b:1")
	if err != nil || failed != nil || !slices.Equal(joined.Addresses(), []string{"a:1", "b:1", "c:1"}) || same != c {
		t.Error(joined, err, failed)
	}
}
