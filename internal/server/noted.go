package server

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/pb/factpb"
)

const maxNotedPerAppend = 64

// Share implements the API. Any node appends the facts itself, since their order does not matter.
func (s *server) Share(ctx context.Context, request *api.ShareRequest) (*api.ShareResponse, error) {
	r, stale, err := s.runForReading(ctx, request.Run)
	if err != nil {
		return nil, err
	} else if stale {
		return nil, unavailable("no fact can be recorded now: %s", s.problem())
	}
	var facts []*factpb.Fact
	for _, data := range request.Facts {
		f := &factpb.Fact{}
		if err := cmp.Or(proto.Unmarshal(data, f), fact.Check(f, r.name)); err != nil {
			return nil, invalid(err)
		}
		facts = append(facts, f)
	}
	caller, _ := credential.Caller(ctx)
	if s.Credential == nil || caller.Role == credential.Operator || caller.Role == credential.Host && identity.CheckMember(r.name, request.Membership) == nil {
		if err := r.record(ctx, facts); err != nil {
			return nil, unavailable("the facts may not have been recorded: %s", client.Message(err))
		}
	}
	return &api.ShareResponse{Lacking: uint32(len(r.lacking(facts)))}, nil
}

func (r *run) lacking(facts []*factpb.Fact) []*factpb.Fact {
	r.entries.RLock()
	defer r.entries.RUnlock()
	lacking := map[fact.ID]*factpb.Fact{}
	for _, f := range facts {
		if r.judge.Lacks(f) {
			lacking[fact.IDOf(f)] = f
		}
	}
	return slices.Collect(maps.Values(lacking))
}

// record appends those of a folder's facts that the ledger lacks, as far as the run has room for them.
func (r *run) record(ctx context.Context, facts []*factpb.Fact) error {
	for {
		after := r.noted.end()
		if facts = r.lacking(facts); len(facts) == 0 || after.Seq >= judge.MaxNoted {
			return nil
		}
		if err := r.noted.append(ctx, after, facts[:min(len(facts), maxNotedPerAppend)]); err != nil && !errors.Is(err, ledger.ErrConflict) {
			return err
		}
	}
}

// note applies an entry of the stream of a folder's facts.
func (r *run) note(f *factpb.Fact) {
	r.entries.Lock()
	defer r.entries.Unlock()
	r.judge.Note(f)
}
