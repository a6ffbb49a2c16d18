package agent_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/fixture"
)

func TestRunsThatNeverSettleKeepNoNewRunWaiting(t *testing.T) {
	var heard atomic.Bool
	config := scripted(t, func(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
		if request.Run == "new" {
			heard.Store(true)
		}
		return all(api.Receipt_held, request), nil
	})
	for i := range 256 {
		fixture.Spool(t, config.Spool, fixture.Inquest(fmt.Sprint("dead", i), 1, 2)[0])
	}
	fixture.Spool(t, config.Spool, fixture.Inquest("new", 1, 2)[0])
	start(t, config)
	fixture.Eventually(t, "the service hears of the new run", heard.Load)
}
