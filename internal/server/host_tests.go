package server

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/credential"
)

// Hosts' tests are entries of the repairs stream. So only an operator can record one, and no repair can miss one.

// recordTest is Repair for a request that has a test.
func (s *server) recordTest(ctx context.Context, test *api.HostTest) (*api.MachineResponse, error) {
	if test.Host == "" || max(len(test.Host), len(test.Summary)) > maxNoteBytes {
		return nil, invalid(fmt.Errorf("give a test's host, and a summary of at most %d bytes", maxNoteBytes))
	}
	if stale, err := s.barrier(ctx); stale || err != nil {
		return nil, unavailable("a test cannot be recorded now: %s", s.problem())
	}
	test.Time = agreedTime(s.greetPeers(ctx, clockTimeout))
	caller, _ := credential.Caller(ctx)
	entry := &api.Repair{Machine: test.Host, Operator: caller.Name, OnlyListed: true, Test: test}
	if err := s.repairs.append(ctx, s.repairs.end(), []*api.Repair{entry}); err != nil {
		return nil, unavailable("the test may not have been recorded: %s", client.Message(err))
	}
	return s.record(test.Host, "", true), nil
}

// lastTest returns the last test of a machine's host, if that is newer than all that its record has against it.
func (m *machines) lastTest(host string, record *api.MachineResponse) *api.HostTest {
	var times []*timestamppb.Timestamp
	for _, each := range record.Suspicions {
		host, times = each.Host, append(times, each.Time)
	}
	for _, v := range record.Verdicts {
		host, times = v.Host, append(times, v.Time)
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	test := m.tests[host]
	for _, at := range times {
		if test.GetTime().AsTime().Before(at.AsTime()) {
			return nil
		}
	}
	return test
}
