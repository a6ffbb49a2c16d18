package server

import (
	"context"
	"errors"
	"fmt"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

const maxStatesAsked = 64

// Standings implements the API.
func (s *server) Standings(ctx context.Context, request *api.StandingsRequest) (*api.StandingsResponse, error) {
	if len(request.States) > maxStatesAsked {
		return nil, invalid(fmt.Errorf("ask about at most %d states", maxStatesAsked))
	}
	var states []*pb.Lineage
	for _, l := range request.States { // The judge keeps them, so they get the bounds of an origin's.
		o := &pb.Origin{Lineage: l, At: &pb.Point{Step: 1}}
		if l.Attempt == 0 || judge.ValidateOrigin(o) != nil {
			return nil, invalid(errors.New("give each state as the lineage in its checkpoint's manifest"))
		}
		states = append(states, judge.Essentials(o).Lineage)
	}
	r, stale, err := s.runForReading(ctx, request.Run)
	if err != nil {
		return nil, err
	}
	response := &api.StandingsResponse{Stale: stale || s.awaitsALook(r) || s.mayMissEvidence() || r.awaitsOrigins.Load()}
	r.entries.RLock()
	defer r.entries.RUnlock()
	for i, each := range r.judge.StandingsAt(request.Path, states...) {
		shown := client.ShowStanding(each)
		if reason := r.judge.WhyPending(states[i]); reason != "" && shown.Level < api.Standing_suspended {
			shown.Level, shown.Reason = api.Standing_suspended, reason
		}
		response.Standings = append(response.Standings, shown)
	}
	return response, nil
}
