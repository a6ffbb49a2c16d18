package server

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"github.com/zeebo/xxh3"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/notes"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// A run's halts and disputes are only in the ledger. Its folder notes which ledger that is, and what it must have.

// Vet implements the API.
func (s *server) Vet(ctx context.Context, request *api.VetRequest) (*api.VetResponse, error) {
	l := request.Lineage
	if l != nil {
		if err := judge.ValidateOrigin(&pb.Origin{Lineage: l, At: &pb.Point{Step: 1}}); err != nil {
			return nil, invalid(err)
		}
	}
	if len(request.Noted) > api.MaxUnusable {
		return nil, invalid(fmt.Errorf("a request may have at most %d notes", api.MaxUnusable))
	}
	ctx, seen := withView(ctx, newView())
	var r *run
	var stale bool
	var err error
	if request.Run == "" {
		stale, err = s.barrier(ctx)
	} else {
		r, stale, err = s.runForReading(ctx, request.Run)
	}
	if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
		return nil, err
	}
	response := &api.VetResponse{Stale: stale, Held: s.heldOf(r)}
	if r != nil && l != nil {
		r.entries.RLock()
		defer r.entries.RUnlock()
		mark := r.judge.MarksOn([]*pb.Lineage{l})[0]
		if mark.Explain() == "" && l.Grade != pb.Grade_clean && len(request.Noted) > 0 {
			mark.Doubted = r.judge.NotesReach(asNotes(request.Noted), l)
		}
		response.State = &api.CheckpointStatus{Attempt: l.Attempt, Step: l.Step, State: l.State, Grade: l.Grade, Doubt: mark.Explain()}
		if mark.Disputed {
			response.State.Disputed, response.State.Problem, response.State.Doubt = true, mark.Explain(), ""
		}
		response.Stale = stale || s.mayMissEvidence() || seen.awaits.Load() // The job reads the folders too.
	}
	return response, nil
}

// history names the ledger's past, in a form that fits in a file's name.
func (s *server) history() string {
	return strconv.FormatUint(xxh3.HashString(s.ledger.Status().History), 16)
}

// heldOf takes nil for a run that the ledger does not know.
func (s *server) heldOf(r *run) *api.Held {
	held := &api.Held{History: s.history()}
	if r != nil {
		held.MayLack = s.mayLackNewsOf(r)
		r.entries.RLock()
		defer r.entries.RUnlock()
		held.Count, held.Ids, held.Misses = uint32(r.judge.Marks()), slices.Clip(r.markIDs.All), r.judge.Misses()
	}
	return held
}

// mayLackNewsOf reports whether the ledger may have lost what became of a run, which has had these names: a halt, or
// a move and then a halt. If nobody sees its folder, nothing else would show that.
func (s *server) mayLackNewsOf(names ...*run) bool {
	return s.ledger.Status().MayHaveLostEntries() && !slices.ContainsFunc(names, func(r *run) bool {
		r.entries.RLock()
		defer r.entries.RUnlock()
		return r.wholeIn == s.history()
	})
}

// newestMark returns the id of a run's newest halt or dispute, or "".
func (r *run) newestMark() string {
	r.entries.RLock()
	defer r.entries.RUnlock()
	return strings.Join(r.markIDs.All[max(0, len(r.markIDs.All)-1):], "")
}

// heedMarks takes back a status's offers if this node sees that the ledger may have lost a mark.
func (s *server) heedMarks(ctx context.Context, r *run, status *api.RunStatus) {
	notes.HeedLosses(status, func(c *api.CheckpointStatus) string {
		if c.GetStep() == 0 {
			return ""
		}
		return s.folders.loss(ctx, status.Folder, status.FullName, c.Attempt, func() *api.Held { return s.heldOf(r) })
	})
}
