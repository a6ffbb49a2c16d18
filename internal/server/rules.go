package server

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/version"
)

// A cluster is upgraded node by node, so a new kind of entry waits until every node has said that it knows the new
// rules. The ledger keeps that answer, so that a node which is down afterwards holds nothing up.
const (
	rulesStream   = "rules"
	rulesInterval = time.Second
)

// everyNodeKnows reports whether entries that need some rules may be written. It does no I/O.
func (s *server) everyNodeKnows(rules uint32) bool {
	status := s.ledger.Status()
	return s.agreedRules.Load() >= rules || status.Ready && rulesOfAll(status, nil) >= rules
}

// rulesOfAll returns the rules that all nodes know, given the others' answers. One that gave none knows none.
func rulesOfAll(status ledger.Status, answers []*api.HelloResponse) uint32 {
	rules := uint32(version.Rules)
	for _, peer := range slices.Concat(status.Members, status.Cluster) {
		if i := slices.IndexFunc(answers, func(a *api.HelloResponse) bool { return a.Node == peer.Name }); i >= 0 {
			rules = min(rules, answers[i].LedgerRules)
		} else if peer.Name != status.Name {
			return 0
		}
	}
	return rules
}

// agreeOnRules returns once the ledger says that every node knows this release's rules.
func (s *server) agreeOnRules(ctx context.Context) {
	for s.agreedRules.Load() < version.Rules {
		if status := s.ledger.Status(); status.Ready && len(status.Members) > 1 {
			s.learnRules(ctx)
		}
		select {
		case <-time.After(rulesInterval):
		case <-ctx.Done():
			return
		}
	}
}

// learnRules reads the agreed rules, and raises them if all nodes know later ones. A failure leaves them as they are.
func (s *server) learnRules(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*ledgerTimeout)
	defer cancel()
	stored, err := s.ledger.Read(ctx, rulesStream, 1, ledger.MaxPageEntries)
	if err != nil {
		return
	}
	head, agreed := ledger.Head{}, &pb.Rules{}
	if n := len(stored) - 1; n >= 0 {
		if head = stored[n].Head; proto.Unmarshal(stored[n].Data, agreed) != nil {
			return
		}
	}
	if agreed.Number < version.Rules {
		if known := rulesOfAll(s.ledger.Status(), s.greetPeers(ctx, leaderStatusTimeout)); known >= version.RulesOfLookBacks && known > agreed.Number {
			data, _ := proto.Marshal(&pb.Rules{Number: known})
			if _, err := s.ledger.Append(ctx, rulesStream, head, data); err == nil {
				agreed.Number = known
			}
		}
	}
	if agreed.Number > s.agreedRules.Load() {
		s.agreedRules.Store(agreed.Number)
	}
}

// behindRules puts an entry first that stops a node of an older release, such as one that was put back on it.
func behindRules(rules uint32, entries ...*pb.Entry) []*pb.Entry {
	return append([]*pb.Entry{{Time: entries[0].Time, Body: &pb.Entry_Rules{Rules: &pb.Rules{Number: rules}}}}, entries...)
}
