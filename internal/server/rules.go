package server

import (
	"context"
	"slices"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/version"
)

// A cluster is upgraded node by node, so a new kind of entry waits until every node has said that it knows the new
// rules. The nodes pass that answer on to each other, and the roster has what each said as it joined, so that one which
// is down holds nothing up.
const rulesInterval = time.Second

// everyNodeKnows reports whether entries that need some rules may be written. It does no I/O.
func (s *server) everyNodeKnows(rules uint32) bool {
	status := s.ledger.Status()
	return s.agreedRules.Load() >= rules || status.Ready && rulesOfAll(status, nil) >= rules
}

// rulesOfAll returns the rules that all nodes have been seen to know, given the others' answers.
func rulesOfAll(status ledger.Status, answers []*api.HelloResponse) uint32 {
	rules := uint32(version.Rules)
	for _, peer := range slices.Concat(status.Members, status.Cluster) {
		if i := slices.IndexFunc(answers, func(a *api.HelloResponse) bool { return a.Node == peer.Name }); i >= 0 {
			rules = min(rules, answers[i].LedgerRules)
		} else if peer.Name != status.Name {
			rules = min(rules, status.RulesOf[peer.Name])
		}
	}
	for _, a := range answers {
		rules = max(rules, min(a.AgreedRules, version.Rules))
	}
	return rules
}

// agreeOnRules returns once every node has been seen to know this release's rules.
func (s *server) agreeOnRules(ctx context.Context) {
	for s.learnRules(ctx); s.agreedRules.Load() < version.Rules; s.learnRules(ctx) {
		select {
		case <-time.After(rulesInterval):
		case <-ctx.Done():
			return
		}
	}
}

// learnRules asks the other nodes. One that is alone keeps nothing, since older ones may join it.
func (s *server) learnRules(ctx context.Context) {
	if status := s.ledger.Status(); status.Ready && len(status.Members) > 1 {
		if rules := rulesOfAll(status, s.greetPeers(ctx, leaderStatusTimeout)); rules > s.agreedRules.Load() {
			s.agreedRules.Store(rules)
		}
	}
}

// behindRules puts an entry first that stops a node of an older release, such as one that was put back on it.
func behindRules(rules uint32, entries ...*pb.Entry) []*pb.Entry {
	return append([]*pb.Entry{{Time: entries[0].Time, Body: &pb.Entry_Rules{Rules: &pb.Rules{Number: rules}}}}, entries...)
}
