package server_test

import (
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/server"
)

// A run is in the ledger before its first heartbeat is counted. The time for which the node led before the
// run began must not count as the run's silence.
func TestANewRunIsNotSilentFromBeforeItBegan(t *testing.T) {
	t.Parallel()
	const silentAfter = 500 * time.Millisecond
	n := startNode(t, openLedger(t), server.Config{SilentAfter: silentAfter})
	time.Sleep(2 * silentAfter)

	began := time.Now()
	n.submit(fixture.Inquest("run", 1, 2)...)
	events, err := n.Watch(t.Context(), &api.WatchRequest{Run: "run"})
	fixture.Must(t, err)
	for i := 0; i < 30 && events.Receive(); i++ {
		if a := events.Msg().GetActivity(); a != nil {
			if since := a.Since.AsTime(); since.Before(began) {
				t.Errorf("the run is %s since %v before it began", a.State, began.Sub(since))
			}
			return
		}
	}
	t.Fatal("the run never fell silent:", events.Err())
}
