package server

import (
	"context"
	"errors"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/choice"
)

// choice returns what a run's resume points and pins follow from. It needs no lock, and does not change.
func (r *run) choice() choice.Run {
	r.entries.RLock()
	defer r.entries.RUnlock()
	return choice.Run{View: r.judge.View(), Start: r.judge.NewestStart(), ProblemOf: r.files.problemOf}
}

// showResume converts an offer to the API's message.
func (r *run) showResume(ctx context.Context, o choice.Offer, withFiles bool) *api.NewestCleanResponse {
	response := &api.NewestCleanResponse{
		Attempt: o.GetAttempt(), Step: o.GetStep(), Grade: o.GetGrade(), Path: o.GetPath(), State: o.GetState(),
		MissChance: o.GetMissChance(), Screening: o.GetScreening(), Time: o.GetTime(), Doubt: o.Doubt.Reason, Withdrawn: o.Doubt.Withdrawn,
		Available: o.Available, Problem: o.Problem, Lost: showLost(o.Lost), Stale: o.Stale,
	}
	if withFiles && o.Certificate != nil {
		folder, err := r.folderOf(ctx, o.Checkpoint)
		if err != nil {
			return &api.NewestCleanResponse{Stale: true, Problem: "a checkpoint's list of files cannot be read from the ledger now"}
		}
		response.Files, response.Vanished = folder.GetFiles(), o.Available && errors.Is(r.files.seen(o.Checkpoint), checkpoint.ErrVanished)
	}
	return response
}

func showLost(lost []choice.Lost) (shown []*api.CheckpointStatus) {
	for _, c := range lost[:min(len(lost), choice.MaxLost)] {
		shown = append(shown, showCheckpoint(c.Certificate, c.Problem))
	}
	return shown
}

// showRival returns nil if the offer has none.
func showRival(among choice.Run, o choice.Offer) *api.CheckpointStatus {
	if rival := among.RivalOf(o); rival != nil {
		return showCheckpoint(rival, nil)
	}
	return nil
}

// showUnproved returns nil if no checkpoint is on offer.
func (r *run) showUnproved(o choice.Offer) *api.Unproved {
	if !o.Available {
		return nil
	}
	shown := &api.Unproved{Checkpoint: showOffer(o)}
	if o.Step > 0 {
		shown.VerifyCommand = r.verifyCommand(o.Path, o.Screening)
	}
	return shown
}

// showOffer returns nil if no checkpoint is on offer.
func showOffer(o choice.Offer) *api.CheckpointStatus {
	if !o.Available {
		return nil
	}
	return &api.CheckpointStatus{
		Attempt: o.Attempt, Step: o.Step, Grade: o.Grade, Path: o.Path, Available: true, State: o.State, MissChance: o.MissChance,
		Screening: o.Screening, Time: o.Time,
	}
}
