package server

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// These functions convert ledger entries to the API's messages. The two are separate types so that each can
// change without the other.

func showVerdict(v *pb.Verdict, time *timestamppb.Timestamp) *api.Verdict {
	shown := &api.Verdict{
		Id: v.Id, Run: identity.Name(v.Run), RunFullName: identity.Exact(v.Run), Attempt: v.Attempt, Step: v.Step, Host: v.Host, Chip: v.Chip, Serial: v.Serial,
		Claimed: v.Claimed, Time: time,
	}
	if len(v.Claims) > 0 {
		own := v.Claims[0]
		shown.Work, shown.Replay, shown.Checks = own.Work, own.Replay, own.Checks
	}
	for _, w := range v.Witnesses {
		shown.Witnesses = append(shown.Witnesses, &api.Witness{Host: w.Host, Chip: w.Chip, Fingerprint: w.Fingerprint})
	}
	return shown
}

func showCheckpoint(c *pb.Certificate, problem error) *api.CheckpointStatus {
	shown := &api.CheckpointStatus{
		Attempt: c.Attempt, Step: c.Step, Grade: c.Grade, Path: c.Path, State: c.State, Rescue: c.Rescue,
		MissChance: c.MissChance, Screening: c.Screening, Problem: c.Reason, Time: c.Time,
	}
	if n := len(c.Ancestors); n > 0 {
		shown.ResumedFrom = c.Ancestors[n-1]
	}
	if problem != nil {
		shown.Problem = problem.Error()
	}
	return shown
}

func showCase(c *pb.Case) *api.Case {
	shown, listed := &api.Case{Work: c.Work, Reason: c.Reason, LoneSuspect: judge.LoneSuspect(c)}, map[string]bool{}
	for _, chip := range c.Suspects {
		if !listed[chip.Name] {
			listed[chip.Name], shown.Suspects = true, append(shown.Suspects, chip)
		}
	}
	return shown
}

func showDispute(d *pb.Dispute) *api.CheckpointStatus {
	return &api.CheckpointStatus{Attempt: d.Attempt, Step: d.Step, Grade: d.Grade, Path: d.Path, State: d.State, Problem: d.Reason, Disputed: true}
}
