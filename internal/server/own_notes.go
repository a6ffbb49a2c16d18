package server

import (
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/outbox"
)

// noteDistrust keeps a run's own service's disputes and halts in its folder, since no other service can ask it. Call
// it before evidence or an order is acknowledged, as the service may end right after that, but
// only once it has read its ledger.
func (s *server) noteDistrust() error {
	if s.OwnFolder == "" {
		return nil
	}
	s.notingDistrust.Lock()
	defer s.notingDistrust.Unlock()
	var all []*judge.Distrust
	for _, r := range s.recordedRuns() { // A folder that was moved has been several runs, which share no attempt.
		r.entries.RLock()
		if d := r.judge.Distrust(); d != nil {
			all = append(all, d)
		}
		r.entries.RUnlock()
	}
	if err := outbox.WriteDistrust(s.OwnFolder, all); err != nil {
		return unavailable("the runs that began from this one cannot be told what it no longer trusts: %w", err)
	}
	return nil
}
