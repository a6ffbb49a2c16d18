package server

import (
	"context"
	"errors"
	"fmt"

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
		lifted, entry, after := r.prepareLift(request, caller.Name)
		if lifted != nil {
			return showLiftedHalt(lifted), nil
		}
		if entry == nil {
			return nil, invalid(fmt.Errorf("%.140q is not the halt of run %q", request.Halt, r.name))
		}
		entry.Time = timestamppb.Now()
		if err := r.entries.append(ctx, after, []*pb.Entry{entry}); err == nil {
			s.Log.Warn("halt lifted", "run", r.name, "operator", caller.Name, "note", request.Note)
		} else if !errors.Is(err, ledger.ErrConflict) {
			return nil, unavailable("the halt may not have been lifted; try again: %s", client.Message(err))
		}
	}
	return nil, unavailable("the run's stream is busy; try again")
}

// prepareLift returns the record of the halt if it has been lifted already. Otherwise it returns the entry
// that lifts it, and the head to append that after. It returns neither if the run has no such halt.
func (r *run) prepareLift(request *api.LiftHaltRequest, operator string) (lifted *pb.HaltLifted, entry *pb.Entry, after ledger.Head) {
	r.entries.RLock()
	defer r.entries.RUnlock()
	if r.judge.HaltID() == request.Halt {
		return nil, r.judge.LiftHalt(request.Note, operator), r.entries.head
	}
	for _, each := range r.judge.LiftedHalts() {
		if each.Halt == request.Halt {
			lifted = each
		}
	}
	return lifted, nil, after
}

func showLiftedHalt(l *pb.HaltLifted) *api.LiftedHalt {
	return &api.LiftedHalt{Halt: l.Halt, Reason: l.Reason, Note: l.Note, Operator: l.Operator, Time: l.Time}
}
