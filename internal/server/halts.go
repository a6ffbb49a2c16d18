package server

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/version"
)

// LiftHalt implements the API. Any node appends the entry itself. The append is fenced like the judge's own,
// so every certificate is ordered either before it or after it.
func (s *server) LiftHalt(ctx context.Context, request *api.LiftHaltRequest) (*api.LiftedHalt, error) {
	if request.Note == "" || len(request.Note) > maxNoteBytes || request.Halt == "" {
		return nil, invalid(fmt.Errorf("give a note of 1 to %d bytes, and the halt's id", maxNoteBytes))
	}
	r, stale, err := s.runForReading(ctx, request.Run)
	if err != nil {
		return nil, err
	}
	if stale {
		return nil, unavailable("a halt cannot be lifted now: %s", s.problem())
	}
	peers := s.greetPeers(ctx, leaderStatusTimeout)
	for _, peer := range peers {
		if request.Trusted != "" && peer.LedgerRules < version.RulesOfTrust {
			return nil, invalid(fmt.Errorf("node %s runs an older release, which would recommend checkpoints that you have not trusted; upgrade it first", peer.Node))
		}
	}
	caller, _ := credential.Caller(ctx)
	var unlisted *judge.Unlisted
	for range maxAppends {
		lifted, entry, after, err := r.prepareLift(request, caller.Name, unlisted)
		if errors.Is(err, judge.ErrNotListed) && unlisted == nil {
			if unlisted, err = r.findUnlisted(ctx, request.Trusted, after); err != nil {
				return nil, unavailable("the run's older checkpoints cannot be read now: %s", client.Message(err))
			}
			continue
		}
		if err != nil {
			return nil, invalid(err)
		}
		if lifted != nil {
			return showLiftedHalt(lifted), s.noteDistrust()
		}
		entry.Time = agreedTime(peers)
		entries := []*pb.Entry{entry}
		if request.Trusted != "" { // An older node that is down now must stop here, and not offer what this rules out.
			entries = behindRules(version.RulesOfTrust, entry)
		}
		if err := r.entries.append(ctx, after, entries); err == nil {
			s.Log.Warn("halt lifted", "run", r.name, "operator", caller.Name, "note", request.Note, "trusted", request.Trusted)
		} else if !errors.Is(err, ledger.ErrConflict) {
			return nil, unavailable("the halt may not have been lifted; try again: %s", client.Message(err))
		}
	}
	return nil, unavailable("the run's stream is busy; try again")
}

// prepareLift returns the record of the request if it has been carried out already, so that one which comes late or
// twice undoes no later choice. Otherwise it returns the entry for it, and the head to append that after.
func (r *run) prepareLift(request *api.LiftHaltRequest, operator string, unlisted *judge.Unlisted) (lifted *pb.HaltLifted, entry *pb.Entry, after ledger.Head, err error) {
	r.entries.RLock()
	defer r.entries.RUnlock()
	lifts := r.judge.LiftedHalts()
	for _, each := range slices.Backward(lifts) {
		if each.Halt != request.Halt || request.Trusted != "" && (each.Trusted != request.Trusted || each.Note != request.Note) {
			continue
		}
		if newest := lifts[len(lifts)-1]; newest.Halt == each.Halt && newest.Trusted != each.Trusted {
			return nil, nil, after, fmt.Errorf("that choice was recorded before, and %s has been trusted since; to go back to it, give another note", newest.Trusted)
		}
		return each, nil, after, nil
	}
	if n := len(lifts) - 1; n >= 0 && lifts[n].Halt == request.Halt && !proto.Equal(lifts[n].Time, request.Replaces) {
		return nil, nil, after, errors.New("that halt has been lifted meanwhile; see 'replayaudit status', and choose again with this release's lift-halt, or with `replaces`")
	}
	entry, err = r.judge.LiftHalt(request.Halt, request.Note, operator, request.Trusted)
	if errors.Is(err, judge.ErrNotListed) && unlisted != nil {
		err = r.judge.TrustUnlisted(entry.GetHaltLifted(), unlisted)
	}
	return nil, entry, r.entries.head, err
}

// findUnlisted reads the run's stream again, up to a head that this node has applied.
func (r *run) findUnlisted(ctx context.Context, path string, upTo ledger.Head) (*judge.Unlisted, error) {
	found, again := &judge.Unlisted{Path: path}, &stream[*pb.Entry]{ledger: r.entries.ledger, name: r.entries.name}
	again.apply = func(e *pb.Entry) { found.Read(e, again.head.Seq+1) }
	return found, again.readUpTo(ctx, upTo)
}

func showLiftedHalt(l *pb.HaltLifted) *api.LiftedHalt {
	return &api.LiftedHalt{Halt: l.Halt, Reason: l.Reason, Note: l.Note, Operator: l.Operator, Time: l.Time, Trusted: l.Trusted}
}
