package server

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/pb"
)

const hostPageSize = 100

// Hosts implements the API. Only the leader hears from the hosts, so other nodes ask it, and mark their own
// answer as stale if they cannot.
func (s *server) Hosts(ctx context.Context, request *api.HostsRequest) (*api.HostsResponse, error) {
	if l := s.leader.Load(); l.client != nil {
		ctx, cancel := context.WithTimeout(ctx, leaderStatusTimeout)
		defer cancel()
		if theirs, err := l.client.Hosts(ctx, request); err == nil {
			for _, h := range theirs.Hosts {
				if len(h.Unrepaired) == 0 && len(h.Named) > 0 && s.record(h.Name, "", true).Named { // An older leader does not say.
					h.Unrepaired = h.Named
				}
			}
			return theirs, nil
		}
	}
	response, err := s.hostsHere(ctx, request)
	if err == nil && !s.leader.Load().here {
		response.Stale = true
	}
	return response, err
}

func (s *server) hostsHere(ctx context.Context, request *api.HostsRequest) (*api.HostsResponse, error) {
	r, stale, err := s.runForReading(ctx, request.Run)
	if err != nil {
		return nil, err
	}
	search := strings.ToLower(request.Search)
	matches := func(name string) bool { return strings.Contains(strings.ToLower(name), search) }
	all, unknown := r.hosts(s.SilentAfter, &s.machines)
	fleet := s.fleet()
	var hosts []*api.Host
	for _, h := range all {
		addHistory(h, fleet[h.Name], identity.Exact(r.name))
		if matches(h.Name) || slices.ContainsFunc(slices.Concat(h.Named, h.Unrepaired, h.Suspected), matches) {
			hosts = append(hosts, h)
		}
	}
	slices.SortFunc(hosts, func(a, b *api.Host) int { // Shorter names first, so that h9 comes before h10.
		return cmp.Or(severity(b)-severity(a), len(a.Name)-len(b.Name), strings.Compare(a.Name, b.Name))
	})
	return &api.HostsResponse{
		Stale: stale, Matched: uint32(len(hosts)), Unknown: unknown, Hosts: hosts[:min(len(hosts), pageSize(request.Limit, hostPageSize))],
	}, nil
}

// addHistory adds what all runs know of a host. A history leaves out the runs of which the host is not yet a
// member, so its repairs answer only what it lists.
func addHistory(h *api.Host, m *api.MachineHistory, run string) {
	for _, v := range m.GetVerdicts() {
		if !v.Repaired && !slices.Contains(h.Unrepaired, v.Chip) {
			h.Unrepaired = append(h.Unrepaired, v.Chip)
		}
	}
	isOfRun := func(each *api.Suspicion) bool { return each.RunFullName == run }
	h.LoneSuspect = m.GetLoneSuspect()
	h.Repaired = m != nil && m.State == api.MachineHistory_repaired && len(h.Unrepaired) == 0 &&
		(len(h.Suspected) == 0 || slices.ContainsFunc(m.Suspicions, isOfRun))
}

// severity ranks a host for the list, in which the worst come first.
func severity(h *api.Host) int {
	switch {
	case len(h.Unrepaired) > 0:
		return 5
	case h.LoneSuspect:
		return 4
	case len(h.Suspected) > 0 && !h.Repaired:
		return 3
	case h.Dropped > 0, h.Silent:
		return 2
	case h.Repaired:
		return 1
	}
	return 0
}

// hosts describes every host that has reported, or that a verdict, a case or the last certificate mentions, and
// counts the others of the newest attempt. A host counts as silent if it has not reported the last but one checkpoint.
func (r *run) hosts(silentAfter time.Duration, fleet *machines) (hosts map[string]*api.Host, unknown uint32) {
	r.entries.RLock()
	heard, verdicts, progress := slices.Collect(r.judge.Hosts()), r.verdicts, r.judge.Progress()
	var suspects []*pb.Chip
	for _, c := range r.judge.Cases() {
		if c.Outcome == pb.Case_unresolved {
			suspects = append(suspects, c.Suspects...)
		}
	}
	for _, d := range r.judge.Dissents() {
		suspects = append(suspects, d.Suspects...)
	}
	var lastTwo []*pb.Certificate
	for c := range r.judge.Checkpoints() {
		if lastTwo = append(lastTwo, c.Certificate); len(lastTwo) == 2 {
			break
		}
	}
	runIsSilent := r.activity.GetState() == pb.Activity_silent
	r.entries.RUnlock()
	heardLately := r.heartbeats.heardWithin(silentAfter)

	hosts, present := make(map[string]*api.Host, len(heard)), map[string]bool{}
	host := func(name string, attempt uint32) *api.Host {
		if hosts[name] == nil {
			hosts[name] = &api.Host{Name: name}
		}
		if attempt >= progress.Attempt {
			present[name] = true
		}
		return hosts[name]
	}
	for _, each := range heard {
		h := host(each.Name, each.Attempt)
		h.Attempt, h.Step, h.Dropped = each.Attempt, each.Step, each.Dropped
		h.Silent = len(lastTwo) == 2 && isAfter(lastTwo[1], h) ||
			runIsSilent && !slices.Contains(heardLately, h.Name)
	}
	if len(lastTwo) > 0 {
		for _, name := range lastTwo[0].ReportedBy {
			host(name, lastTwo[0].Attempt)
		}
	}
	for _, v := range fleet.markRepaired(verdicts) {
		h := host(v.Host, v.Attempt)
		if !slices.Contains(h.Named, v.Chip) {
			h.Named = append(h.Named, v.Chip)
		}
		if !v.Repaired && !slices.Contains(h.Unrepaired, v.Chip) {
			h.Unrepaired = append(h.Unrepaired, v.Chip)
		}
		for _, witness := range v.Witnesses {
			host(witness.Host, v.Attempt)
		}
	}
	for _, chip := range suspects {
		if h := host(chip.Host, 0); !slices.Contains(h.Suspected, chip.Name) {
			h.Suspected = append(h.Suspected, chip.Name)
		}
	}
	return hosts, uint32(max(0, int(progress.Hosts)-len(present)))
}
