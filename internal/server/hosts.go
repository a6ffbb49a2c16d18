package server

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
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
	matches := func(name string) bool { return strings.Contains(name, request.Search) }
	var hosts []*api.Host
	for _, h := range r.hosts(s.SilentAfter) {
		if matches(h.Name) || slices.ContainsFunc(h.Named, matches) || slices.ContainsFunc(h.Suspected, matches) {
			hosts = append(hosts, h)
		}
	}
	slices.SortFunc(hosts, func(a, b *api.Host) int { // Shorter names first, so that h9 comes before h10.
		return cmp.Or(severity(b)-severity(a), len(a.Name)-len(b.Name), strings.Compare(a.Name, b.Name))
	})
	return &api.HostsResponse{Stale: stale, Matched: uint32(len(hosts)), Hosts: hosts[:min(len(hosts), pageSize(request.Limit, hostPageSize))]}, nil
}

// severity ranks a host for the list, in which the worst come first.
func severity(h *api.Host) int {
	switch {
	case len(h.Named) > 0:
		return 3
	case len(h.Suspected) > 0:
		return 2
	case h.Dropped > 0, h.Silent:
		return 1
	}
	return 0
}

// hosts describes every host that has reported, or has been named or suspected. A host counts as silent if it
// has not reported the last but one checkpoint.
func (r *run) hosts(silentAfter time.Duration) map[string]*api.Host {
	r.entries.RLock()
	heard, verdicts := slices.Collect(r.judge.Hosts()), r.verdicts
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

	hosts := make(map[string]*api.Host, len(heard))
	host := func(name string) *api.Host {
		if hosts[name] == nil {
			hosts[name] = &api.Host{Name: name}
		}
		return hosts[name]
	}
	for _, each := range heard {
		h := host(each.Name)
		h.Attempt, h.Step, h.Dropped = each.Attempt, each.Step, each.Dropped
		h.Silent = len(lastTwo) == 2 && isAfter(lastTwo[1], h) ||
			runIsSilent && !slices.Contains(heardLately, h.Name)
	}
	for _, v := range verdicts {
		if h := host(v.Host); !slices.Contains(h.Named, v.Chip) {
			h.Named = append(h.Named, v.Chip)
		}
	}
	for _, chip := range suspects {
		if h := host(chip.Host); !slices.Contains(h.Suspected, chip.Name) {
			h.Suspected = append(h.Suspected, chip.Name)
		}
	}
	return hosts
}
