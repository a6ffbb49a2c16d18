package main

import (
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fixture"
)

func TestARestartedNodeMayRecordALookBackThoughAnotherIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	mayRecord := func(node int) {
		t.Helper()
		fixture.Eventually(t, "it may record one", func() bool {
			_, err := client.Node(c.addresses[node]).RecordLookBack(t.Context(), &api.RecordLookBackRequest{})
			return err == nil
		})
	}
	mayRecord(0)
	kill(c.nodes[4])
	kill(c.nodes[1])
	c.start(1)
	mayRecord(1)
}
