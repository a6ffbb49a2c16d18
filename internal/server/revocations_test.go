package server

import (
	"net"
	"slices"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/ledger"
)

func TestARevocationThatIsGivenAgainFencesALateKeep(t *testing.T) {
	var all []*api.Revocation
	for _, step := range []struct {
		what, keep        string
		follows           *uint32
		recorded, refused bool
	}{
		{what: "the first", follows: new(uint32(0)), recorded: true},
		{what: "a copy of its request", follows: new(uint32(0))},
		{what: "a repeat that does not say what it follows"},
		{what: "the command given again", follows: new(uint32(1)), recorded: true},
		{what: "a keep from before that", keep: "key", follows: new(uint32(1)), refused: true},
		{what: "a keep from after it", keep: "key", follows: new(uint32(2)), recorded: true},
	} {
		recorded, err := isNewRevocation(&api.RevokeRequest{Holder: "host-h2", Keep: step.keep, Note: "leaked", Follows: step.follows}, all)
		if recorded != step.recorded || (err != nil) != step.refused {
			t.Fatalf("%s: recorded is %v, and the error %v", step.what, recorded, err)
		}
		if recorded {
			all = append(all, &api.Revocation{Holder: "host-h2", Keep: step.keep, Note: "leaked"})
		}
	}
}

func TestARevocationWaitsForAnElectionButNotForANodeThatIsDown(t *testing.T) {
	asked := 0
	behind := awaitNodes(t.Context(), []ledger.Peer{{Name: "down"}, {Name: "electing"}}, func(node ledger.Peer) (bool, error) {
		if node.Name == "down" {
			return false, net.ErrClosed
		}
		asked++
		return asked == 3, nil
	})
	if !slices.Equal(behind, []string{"down"}) {
		t.Errorf("%v are behind", behind)
	}
}
