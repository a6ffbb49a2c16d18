package agent

import (
	"context"
	"slices"
)

// routineCalls bounds a host's calls to one service that accuse nothing. A host that is short of CPU would otherwise
// time out on all its runs' calls at once, and stay busy making connections. With two, no one run holds up the rest.
// See journal/fifty-runs-at-once.md.
const routineCalls = 2

// awaitTurn returns once the shipper may call, which is at once if it has an accusation. The caller must call done.
func (s *shipper) awaitTurn(ctx context.Context) (done func()) {
	stored, _ := s.turns.LoadOrStore(s.named, make(chan struct{}, routineCalls))
	for turns := stored.(chan struct{}); ; {
		if records, _ := s.waiting(); slices.ContainsFunc(records, func(r *record) bool { return r.turn() < 2 }) {
			return func() {}
		}
		select {
		case turns <- struct{}{}:
			return func() { <-turns }
		case <-s.wake:
		case <-ctx.Done():
			return func() {}
		}
	}
}
