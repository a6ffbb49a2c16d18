package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/api/apiconnect"
	"github.com/replayaudit/replayaudit/internal/outbox"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/standing"
)

const (
	// awayAfter is how long a restart waits for a fresh answer before it goes on without. An election takes less.
	awayAfter = 3 * time.Second
	// staleTimeout is enough for a node to give up on its majority.
	staleTimeout = 1500 * time.Millisecond
)

// ShowStanding converts a standing to the API's message.
func ShowStanding(s standing.Standing) *api.Standing {
	return &api.Standing{Level: api.Standing_Level(s.Level), Reason: s.Reason, UnprovedFrom: s.UnprovedFrom, BeyondProof: s.BeyondProof}
}

// InFolder returns a state's standing by the facts in its run's folder. With alone, no service can add to them.
func InFolder(folder string, l *pb.Lineage, alone bool) (*api.Standing, error) {
	f, err := outbox.Open(folder, l.Attempt, alone)
	if err != nil {
		return nil, err
	}
	return ShowStanding(f.StandingsOf(nil, l)[0]), nil
}

// IsAway reports whether the service gives no fresh answer within awayAfter. One that refuses the caller is not away.
func IsAway(ctx context.Context, service *Client) bool {
	waiting, cancel := context.WithTimeout(ctx, awayAfter)
	defer cancel()
	for waiting.Err() == nil {
		answer, err := Call(waiting, service, apiconnect.AuditClient.Machine, &api.MachineRequest{Machine: "any"})
		if err == nil && !answer.Stale || connect.CodeOf(err) == connect.CodePermissionDenied {
			return false
		}
		time.Sleep(sharePause)
	}
	return ctx.Err() == nil
}

// GoOnAlone returns where a crashed job goes on while the service is away: at its own newest checkpoint, if nothing in
// reach speaks against that. It holds what an unbroken job would hold, and so whatever the service finds against it
// later reaches its descendants too. To go further back is for the service or a person to decide.
func GoOnAlone(ctx context.Context, service *Client, folder string, accept pb.Grade) (*outbox.Save, error) {
	run, err := RunIn(folder, func(*api.StatusRequest) (*api.StatusResponse, error) { return nil, nil })
	if err != nil {
		return nil, err
	}
	save := outbox.NewestSave(folder)
	if save == nil {
		return nil, errors.New("its folder shows no finished checkpoint of its present training")
	}
	save.Lineage.Grade = min(save.Lineage.Grade, pb.Grade_screened) // Only the service can say that it is clean.
	if save.Lineage.Grade < max(accept, pb.Grade_sampled) {
		return nil, fmt.Errorf("%s is at best %s", save.Path, save.Lineage.Grade)
	}
	own, err := outbox.Open(folder, save.Lineage.Attempt, true)
	if err != nil {
		return nil, err
	}
	found := ShowStanding(own.StandingsOf(originFolders{}.marksOn(own.Origins), save.Lineage)[0])
	ctx, cancel := context.WithTimeout(ctx, staleTimeout)
	defer cancel()
	stale, _ := Call(ctx, service, apiconnect.AuditClient.Standings, &api.StandingsRequest{Run: run, States: []*pb.Lineage{save.Lineage}})
	for _, s := range append(stale.GetStandings(), found) { // What a stale node holds against it was in the ledger.
		if s.Level != api.Standing_sound {
			return nil, fmt.Errorf("%s is %s: %s", save.Path, s.Level, s.Reason)
		}
	}
	return save, nil
}
