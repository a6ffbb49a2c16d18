package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/ledger"
)

// revokeWithin leaves time for an election, as when the leader's key is revoked, before the command's default timeout.
const revokeWithin = 3500 * time.Millisecond

// revocations is the ledger's stream of revoked credentials.
type revocations struct {
	stream[*api.Revocation]
	all []*api.Revocation // guarded by the stream; only ever appended to
}

func (r *revocations) list() []*api.Revocation {
	r.RLock()
	defer r.RUnlock()
	return r.all
}

// enforceRevocations passes the revoked credentials to the TLS layer. Call it only once the whole stream is
// in memory, since it replaces the node's copy of the list on disk.
func (s *server) enforceRevocations() {
	defer func() {
		for _, r := range s.recordedRuns() {
			r.entries.Lock()
			r.judge.ForgetPostponed()
			r.entries.Unlock()
		}
	}()
	kept := map[string]string{}
	for _, r := range s.revocations.list() {
		kept[r.Holder] = r.Keep
	}
	if err := s.Credential.SetRevoked(kept); err != nil {
		s.Log.Warn("cannot save the revoked credentials; after a restart this node will accept them until it has read the ledger", "error", err)
	}
}

// Revocations implements the API.
func (s *server) Revocations(ctx context.Context, _ *api.RevocationsRequest) (*api.RevocationsResponse, error) {
	stale, err := s.barrier(ctx)
	if err != nil {
		return nil, err
	}
	return &api.RevocationsResponse{Stale: stale, Revocations: s.revocations.list()}, nil
}

// Revoke implements the API. Any node appends the entry itself.
func (s *server) Revoke(ctx context.Context, request *api.RevokeRequest) (*api.RevokeResponse, error) {
	holder, err := credential.ParseIdentity(request.Holder)
	caller, secure := credential.Caller(ctx)
	nodes, began := s.ledger.Status().Members, time.Now()
	refused, silent := s.nodesRefused(ctx, nodes, holder, request.Keep)
	switch {
	case err != nil:
		return nil, invalid(err)
	case !secure:
		return nil, invalid(errors.New("this service has no TLS, so it checks no credentials"))
	case request.Note == "" || len(request.Note) > maxNoteBytes || len(request.Keep) > maxNoteBytes:
		return nil, invalid(fmt.Errorf("give a note of 1 to %d bytes", maxNoteBytes))
	case holder == caller && request.Keep == "":
		return nil, invalid(errors.New("that would shut you out; use another operator's credential, or keep a new one of your own"))
	case holder.Role == credential.Node && request.Keep == "" && slices.ContainsFunc(nodes, func(n ledger.Peer) bool { return n.Name == holder.Name }):
		// Raft would go on sending it the ledger, and counting it towards a majority.
		return nil, invalid(fmt.Errorf("%s is a node of the cluster; take it out first with 'replayaudit ledger remove'", holder.Name))
	case refused > 1 || refused == 1 && request.Keep == "": // If another key is kept, one node may be refused until it has that.
		return nil, invalid(fmt.Errorf("the cluster's nodes use %s, and would refuse each other; first restart them with a credential of another name", holder))
	case holder == s.Credential.Identity && request.Keep != s.Credential.Fingerprint() && len(nodes) > 1:
		// The others would hang up on this node before they could confirm it.
		return nil, unavailable("this node has the key that is to be revoked; give --service another node too")
	}
	if stale, err := s.barrier(ctx); stale || err != nil {
		return nil, unavailable("a revocation cannot be recorded now: %s", s.problem())
	}
	if refused > 0 && len(silent) > 0 && len(nodes)-refused-len(silent) <= len(nodes)/2 {
		return nil, invalid(fmt.Errorf("that would leave no majority, with %s down or not ready; first bring that back, or use 'replayaudit ledger remove'", strings.Join(silent, ", ")))
	}
	after := s.revocations.end()
	entry := &api.Revocation{Holder: request.Holder, Keep: request.Keep, Note: request.Note, Operator: caller.Name, Time: timestamppb.Now()}
	if isNew, err := isNewRevocation(request, s.revocations.list()); err != nil {
		return nil, invalid(err)
	} else if isNew {
		if err := s.revocations.append(ctx, after, []*api.Revocation{entry}); err != nil {
			return nil, unavailable("the revocation may not have been recorded; try again: %s", client.Message(err))
		}
		s.Log.Warn("credential revoked", "holder", entry.Holder, "operator", entry.Operator, "note", entry.Note)
	}
	return &api.RevokeResponse{Unconfirmed: s.nodesBehind(ctx, nodes, max(ledgerTimeout, revokeWithin-time.Since(began)))}, nil
}

// Keeping returns the entries that make each key the only good one of its holder, in a ledger that is not running.
func Keeping(keys []credential.Key, operator, note string) (entries []ledger.Addition, err error) {
	for _, key := range keys {
		data, err := proto.Marshal(&api.Revocation{Holder: key.Holder, Keep: key.Fingerprint, Note: note, Operator: operator, Time: timestamppb.Now()})
		if err != nil {
			return nil, err
		}
		entries = append(entries, ledger.Addition{Stream: revocationsStream, Data: data})
	}
	return entries, nil
}

// KeyKeeper keeps the keys that an override names. It also keeps one that a member uses, if it was issued after its holder's
// last revocation, which cannot have been meant for it. An earlier one may be the very key that was stolen.
var KeyKeeper = ledger.KeyKeeper{Stream: revocationsStream, Amend: func(entries [][]byte, inUse, named []credential.Key) ([]ledger.Addition, error) {
	last := map[string]*api.Revocation{}
	for _, data := range entries {
		r := &api.Revocation{}
		if err := proto.Unmarshal(data, r); err != nil {
			return nil, err
		}
		last[r.Holder] = r
	}
	newer := slices.DeleteFunc(slices.Clone(inUse), func(key credential.Key) bool {
		r := last[key.Holder]
		return r.GetKeep() == "" || !key.Issued.After(r.Time.AsTime()) ||
			slices.ContainsFunc(inUse, func(other credential.Key) bool { return other.Fingerprint == r.Keep })
	})
	return Keeping(append(newer, named...), "the ledger", "kept at an override or a restore")
}}

// nodesRefused counts the nodes whose credential a revocation would refuse, and names the others that are not ready.
// Nodes may share one, and its name need not be theirs.
func (s *server) nodesRefused(ctx context.Context, nodes []ledger.Peer, holder credential.Identity, keep string) (int, []string) {
	if s.Credential == nil || holder.Role != credential.Node {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	var refused atomic.Int32
	silent := awaitNodes(ctx, nodes, func(node ledger.Peer) (bool, error) {
		identity, fingerprint, ready := s.Credential.Identity, s.Credential.Fingerprint(), true
		if node.Name != s.ledger.Status().Name {
			response, err := getFromAnyNode(ctx, s.Credential, s.ledger.PeerURL(node)+"/readyz")
			if err != nil {
				return false, err
			}
			defer response.Body.Close()
			identity, fingerprint = credential.OtherEnd(*response.TLS)
			ready = response.StatusCode == http.StatusOK
		}
		if identity == holder && fingerprint != keep {
			refused.Add(1)
			return true, nil
		}
		return ready, nil
	})
	return int(refused.Load()), silent
}

// isNewRevocation reports whether a request is to be recorded. A command that is given again is, though it changes
// nothing, so that no request from before it fits any more. A second copy of one request is not.
//
// It refuses a request that is older than its holder's last entry. That was held up, or sent twice, and would undo
// the entry. If it does not say what it follows, only a repeat of an earlier entry shows.
func isNewRevocation(request *api.RevokeRequest, all []*api.Revocation) (bool, error) {
	earlier := slices.DeleteFunc(slices.Clone(all), func(old *api.Revocation) bool { return old.Holder != request.Holder })
	repeats := func(old *api.Revocation) bool { return old.Keep == request.Keep && old.Note == request.Note }
	fits := request.Follows != nil && int(*request.Follows) == len(earlier)
	switch {
	case len(earlier) > 0 && repeats(earlier[len(earlier)-1]):
		return fits, nil
	case request.Follows != nil && !fits:
		return false, fmt.Errorf("another revocation of %s was recorded meanwhile; 'replayaudit revoke' lists it", request.Holder)
	case slices.ContainsFunc(earlier, repeats):
		return false, fmt.Errorf("that was recorded before, and a later revocation of %s has replaced it; to record it again, give another note", request.Holder)
	}
	return true, nil
}

// nodesBehind has every node catch up with the ledger, and returns those that did not say so in time.
func (s *server) nodesBehind(ctx context.Context, nodes []ledger.Peer, timeout time.Duration) []string {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return awaitNodes(ctx, nodes, func(node ledger.Peer) (caughtUp bool, err error) {
		if node.Name == s.ledger.Status().Name {
			stale, err := s.barrier(ctx)
			return !stale, err
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.ledger.PeerURL(node)+"/readyz", nil)
		if err != nil {
			return false, err
		}
		response, err := s.ledger.PeerClient().Do(request)
		if err != nil {
			return false, err
		}
		return response.StatusCode == http.StatusOK, response.Body.Close()
	})
}

// awaitNodes asks each node again for as long as it answers that it has not caught up, and returns those that never have.
func awaitNodes(ctx context.Context, nodes []ledger.Peer, ask func(ledger.Peer) (caughtUp bool, err error)) []string {
	behind := make([]string, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() {
			caughtUp, err := ask(node)
			for !caughtUp && err == nil && ctx.Err() == nil {
				time.Sleep(retryPause)
				caughtUp, err = ask(node)
			}
			if !caughtUp {
				behind[i] = node.Name
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(behind, func(name string) bool { return name == "" })
}
