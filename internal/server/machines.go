package server

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/replayaudit/replayaudit/internal/api"
)

// Feedback lists at most this many named chips, the newest.
const maxNamedSerials = 4096

// machines holds the verdicts of all runs by machine. No other lock is taken under its own.
type machines struct {
	mu      sync.RWMutex
	byName  map[string][]*api.Verdict // by host, by chip and by serial
	named   map[string]bool           // by serial
	serials []string                  // the keys of named; only ever appended to
}

func (m *machines) add(v *api.Verdict) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.byName == nil {
		m.byName, m.named = map[string][]*api.Verdict{}, map[string]bool{}
	}
	for name := range map[string]bool{v.Host: true, v.Chip: true, v.Serial: true} {
		m.byName[name] = append(m.byName[name], v)
	}
	if v.Serial != "" && !m.named[v.Serial] {
		m.named[v.Serial], m.serials = true, append(m.serials, v.Serial)
	}
}

func (m *machines) isNamed(serial string) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.named[serial]
}

// namedSerials covers every run, since a chip that was named in one is no witness in another.
func (m *machines) namedSerials() []string {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.serials[max(0, len(m.serials)-maxNamedSerials):]
}

// Machine implements the API.
func (s *server) Machine(ctx context.Context, request *api.MachineRequest) (*api.MachineResponse, error) {
	if request.Machine == "" {
		return nil, invalid(errors.New("give a host's name, a chip's name or a chip's serial as `machine`"))
	}
	stale, err := s.barrier(ctx)
	if err != nil {
		return nil, err
	}
	s.machines.mu.RLock()
	verdicts := slices.Clone(s.machines.byName[request.Machine])
	s.machines.mu.RUnlock()
	verdicts = slices.DeleteFunc(verdicts, func(v *api.Verdict) bool { return request.Run != "" && v.Run != request.Run })
	// Nodes read different runs' streams in different orders, but must give the same answer.
	slices.SortStableFunc(verdicts, func(a, b *api.Verdict) int { return cmp.Compare(a.Run, b.Run) })
	return &api.MachineResponse{Stale: stale, Named: len(verdicts) > 0, Verdicts: verdicts[:min(len(verdicts), maxPageSize)]}, nil
}
