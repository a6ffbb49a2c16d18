package server

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/typed"
)

// maxHistory is how many of its newest verdicts, and of its newest suspicions, a machine's history lists.
const maxHistory = 100

// Machines implements the API.
func (s *server) Machines(ctx context.Context, request *api.MachinesRequest) (*api.MachinesResponse, error) {
	stale, err := s.barrier(ctx)
	if err != nil {
		return nil, err
	}
	fleet := s.fleet()
	isListed := fleet[request.Host] != nil || s.machines.isEnrolled(request.Host) || s.hasHeardFrom(request.Host)
	maps.DeleteFunc(fleet, func(host string, _ *api.MachineHistory) bool {
		return request.Host != "" && host != request.Host && (isListed || !typed.AlikeHosts(host, request.Host))
	})
	all := slices.SortedFunc(maps.Values(fleet), func(a, b *api.MachineHistory) int {
		return cmp.Or(cmp.Compare(urgency(b), urgency(a)), b.Since.AsTime().Compare(a.Since.AsTime()), cmp.Compare(a.Host, b.Host))
	})
	return &api.MachinesResponse{Stale: stale || s.mayMissEvidence(), Machines: all[:min(len(all), maxPageSize)], Matched: uint32(len(all))}, nil
}

// fleet returns the history of every machine that has been named or suspected, by host.
func (s *server) fleet() map[string]*api.MachineHistory {
	fleet := map[string]*api.MachineHistory{}
	machine := func(host string) *api.MachineHistory {
		if fleet[host] == nil {
			fleet[host] = &api.MachineHistory{Host: host}
		}
		return fleet[host]
	}
	for _, r := range s.recordedRuns() {
		r.entries.RLock()
		verdicts := r.verdicts
		cases := slices.DeleteFunc(r.judge.Cases(), func(c *pb.Case) bool { return c.Outcome != pb.Case_unresolved || judge.LoneSuspect(c) != "" })
		for _, d := range r.judge.Dissents() {
			if c := asCase(d); !d.Confirmed || judge.LoneSuspect(c) == "" {
				cases = append(cases, c)
			}
		}
		r.entries.RUnlock()
		for _, v := range s.machines.markRepaired(verdicts) {
			if r.members.has(v.Host) {
				m := machine(v.Host)
				m.Verdicts = append(m.Verdicts, v)
			}
		}
		for _, c := range cases[max(0, len(cases)-maxCasesListed):] {
			for host := range suspectHosts(c) {
				if r.members.has(host) {
					m := machine(host)
					m.Suspicions = append(m.Suspicions, showSuspicion(r.name, c, host))
				}
			}
		}
	}
	for _, lone := range s.machines.withNewHosts(s.loneSuspicions(func(*run, judge.Suspicion) bool { return true })) {
		m := machine(lone.Host)
		m.Suspicions = append(m.Suspicions, lone)
	}
	for _, m := range fleet {
		s.completeHistory(m)
	}
	return fleet
}

// urgency ranks a machine by its state, and a lone suspect above the others of that state.
func urgency(m *api.MachineHistory) int {
	if m.LoneSuspect {
		return 2*int(m.State) + 1
	}
	return 2 * int(m.State)
}

// completeHistory adds a machine's repairs, sorts everything by time, and derives the machine's present
// state.
func (s *server) completeHistory(m *api.MachineHistory) {
	for _, v := range m.Verdicts {
		if r := s.machines.repairOf(v.Id); r != nil && !slices.Contains(m.Repairs, r) {
			m.Repairs = append(m.Repairs, r)
		}
	}
	m.Repairs = withRepairsOf(m.Suspicions, m.Repairs)
	slices.SortStableFunc(m.Verdicts, func(a, b *api.Verdict) int { return a.Time.AsTime().Compare(b.Time.AsTime()) })
	slices.SortStableFunc(m.Repairs, func(a, b *api.Repair) int { return a.Time.AsTime().Compare(b.Time.AsTime()) })
	slices.SortStableFunc(m.Suspicions, func(a, b *api.Suspicion) int { return a.Time.AsTime().Compare(b.Time.AsTime()) })
	if n := len(m.Repairs); n > 0 {
		m.State, m.Since = api.MachineHistory_repaired, m.Repairs[n-1].Time
	}
	if n := len(m.Suspicions); n > 0 && !m.Suspicions[n-1].Lone && !m.Suspicions[n-1].Time.AsTime().Before(m.Since.AsTime()) {
		m.State, m.Since = api.MachineHistory_suspect, m.Suspicions[n-1].Time
	}
	if i := slices.IndexFunc(m.Suspicions, isStanding); i >= 0 {
		m.State, m.Since, m.LoneSuspect = api.MachineHistory_suspect, m.Suspicions[i].Time, true
	}
	if i := slices.IndexFunc(m.Verdicts, func(v *api.Verdict) bool { return !v.Repaired }); i >= 0 {
		m.State, m.Since = api.MachineHistory_named, m.Verdicts[i].Time
	}
	m.Verdicts, m.Suspicions = m.Verdicts[max(0, len(m.Verdicts)-maxHistory):], m.Suspicions[max(0, len(m.Suspicions)-maxHistory):]
}

// Verdict implements the API.
func (s *server) Verdict(ctx context.Context, request *api.VerdictRequest) (*api.VerdictResponse, error) {
	stale, err := s.barrier(ctx)
	if err != nil {
		return nil, err
	}
	for _, r := range s.recordedRuns() {
		r.entries.RLock()
		shown, recorded := r.verdicts, r.judge.Verdicts()
		r.entries.RUnlock()
		if i := slices.IndexFunc(shown, func(v *api.Verdict) bool { return v.Id == request.Id }); i >= 0 {
			s.inherit(ctx, r)
			return &api.VerdictResponse{
				Stale: stale || s.mayMissEvidence(), Verdict: s.machines.markRepaired(shown[i : i+1])[0], Claims: recorded[i].Claims, Folder: r.describe().Folder,
				Doubtful: r.doubtful(ctx),
			}, nil
		}
	}
	if stale {
		return nil, unavailable("this node does not know that verdict, but may be out of date: %s", s.problem())
	}
	return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("no verdict has the id %.140q", request.Id))
}

// knowsHost reports whether any run has had that host. Without TLS, hosts are not enrolled in the ledger, so
// those that no entry mentions are known only to the leader, and only since it became the leader.
func (s *server) knowsHost(ctx context.Context, host string) bool {
	if s.machines.isEnrolled(host) {
		return true
	}
	if l := s.leader.Load(); l.client != nil {
		ctx, cancel := context.WithTimeout(ctx, leaderStatusTimeout)
		defer cancel()
		if theirs, _ := l.client.Machine(ctx, &api.MachineRequest{Machine: host}); theirs.GetKnown() {
			return true
		}
	}
	return s.hasHeardFrom(host)
}

// machineHere serves Machine on the peer port. It answers only what another node cannot know: whether this
// one has heard from a host.
func (s *server) machineHere(_ context.Context, request *api.MachineRequest) (*api.MachineResponse, error) {
	return &api.MachineResponse{Known: s.hasHeardFrom(request.Machine)}, nil
}

func (s *server) hasHeardFrom(host string) bool {
	return slices.ContainsFunc(s.recordedRuns(), func(r *run) bool {
		r.entries.RLock()
		defer r.entries.RUnlock()
		return r.judge.KnowsHost(host)
	})
}
