package server

import (
	"context"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/incident"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// addIncident completes a status with what a supervisor says, and with the answers of package incident.
func (s *server) addIncident(ctx context.Context, r *run, status *api.RunStatus) {
	status.Supervision = s.folders.supervision(ctx, status.Folder, r.name)
	r.entries.RLock()
	defer r.entries.RUnlock()
	incident.Tell(status, r.newestFault(status, &s.machines))
}

// newestFault must be called with the run's entries locked. It returns nil if the run has had none.
func (r *run) newestFault(status *api.RunStatus, fleet *machines) (fault *incident.Fault) {
	take := func(other *incident.Fault) {
		if fault == nil || isAfter(other.At, fault.At) {
			fault = other
		}
	}
	for _, v := range fleet.markRepaired(r.verdicts) {
		take(&incident.Fault{At: &pb.Point{Attempt: v.Attempt, Step: v.Step}, Chip: v.Chip, InReplay: v.Replay, Repaired: v.Repaired})
	}
	for _, c := range status.Unresolved {
		if c.LoneSuspect != "" {
			take(&incident.Fault{At: &pb.Point{Attempt: c.Work.GetAttempt(), Step: c.Work.GetStep()}, Host: c.LoneSuspect})
		}
	}
	if fault == nil {
		return nil
	}
	for c := range r.judge.Checkpoints() {
		if isAfter(fault.At, c) {
			break
		}
		fault.Saved = fault.Saved || c.Attempt == fault.At.Attempt && c.Grade == pb.Grade_tainted
	}
	return fault
}
