package server

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/credential"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/pb"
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
	caller, _ := credential.Caller(ctx)
	for range maxAppends {
		lifted, entry, after, err := r.prepareLift(request, caller.Name)
		if err != nil {
			return nil, invalid(err)
		}
		if lifted != nil {
			return showLiftedHalt(lifted), s.noteDistrust()
		}
		entry.Time = timestamppb.Now()
		if err := r.entries.append(ctx, after, []*pb.Entry{entry}); err == nil {
			s.Log.Warn("halt lifted", "run", r.name, "operator", caller.Name, "note", request.Note, "trusted", request.Trusted)
		} else if !errors.Is(err, ledger.ErrConflict) {
			return nil, unavailable("the halt may not have been lifted; try again: %s", client.Message(err))
		}
	}
	return nil, unavailable("the run's stream is busy; try again")
}

// prepareLift returns the record of the request if it has been carried out already, so that one which comes late or
// twice undoes no later choice. Otherwise it returns the entry for it, and the head to append that after.
func (r *run) prepareLift(request *api.LiftHaltRequest, operator string) (lifted *pb.HaltLifted, entry *pb.Entry, after ledger.Head, err error) {
	r.entries.RLock()
	defer r.entries.RUnlock()
	for _, each := range slices.Backward(r.judge.LiftedHalts()) {
		if each.Halt == request.Halt && (request.Trusted == "" || each.Trusted == request.Trusted && each.Note == request.Note) {
			return each, nil, after, nil
		}
	}
	entry, err = r.judge.LiftHalt(request.Halt, request.Note, operator, request.Trusted)
	return nil, entry, r.entries.head, err
}

func showLiftedHalt(l *pb.HaltLifted) *api.LiftedHalt {
	return &api.LiftedHalt{Halt: l.Halt, Reason: l.Reason, Note: l.Note, Operator: l.Operator, Time: l.Time, Trusted: l.Trusted}
}
