package server

import (
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/version"
)

func TestNewRulesWaitForEveryNodeToSayThatItKnowsThem(t *testing.T) {
	a, b, c := ledger.Peer{Name: "a"}, ledger.Peer{Name: "b"}, ledger.Peer{Name: "c"}
	says := func(node string, rules uint32) *api.HelloResponse {
		return &api.HelloResponse{Node: node, LedgerRules: rules}
	}
	for name, each := range map[string]struct {
		members, listed []ledger.Peer
		answers         []*api.HelloResponse
		want            uint32
	}{
		"alone":                         {[]ledger.Peer{a}, nil, nil, version.Rules},
		"all upgraded":                  {[]ledger.Peer{a, b, c}, nil, []*api.HelloResponse{says("b", version.Rules), says("c", version.Rules+1)}, version.Rules},
		"one older":                     {[]ledger.Peer{a, b, c}, nil, []*api.HelloResponse{says("b", version.Rules), says("c", 2)}, 2},
		"one down":                      {[]ledger.Peer{a, b, c}, nil, []*api.HelloResponse{says("b", version.Rules)}, 0},
		"one down, after all were seen": {[]ledger.Peer{a, b, c}, nil, []*api.HelloResponse{{Node: "b", LedgerRules: version.Rules, AgreedRules: version.Rules}}, version.Rules},
		"one yet to come back":          {[]ledger.Peer{a, b}, []ledger.Peer{a, b, c}, []*api.HelloResponse{says("b", version.Rules)}, 0},
	} {
		if got := rulesOfAll(ledger.Status{Name: "a", Members: each.members, Cluster: each.listed}, each.answers); got != each.want {
			t.Errorf("%s: rules %d, want %d", name, got, each.want)
		}
	}
}

func TestANodeThatIsDownCountsWithTheRulesThatItKnewAsItJoined(t *testing.T) {
	for _, knew := range []uint32{0, 2, version.Rules} {
		status := ledger.Status{Name: "a", Members: []ledger.Peer{{Name: "a"}, {Name: "b"}}, RulesOf: map[string]uint32{"b": knew}}
		if got := rulesOfAll(status, nil); got != knew {
			t.Errorf("rules %d, want %d", got, knew)
		}
	}
}
