package server_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/hook"
	"github.com/replayaudit/replayaudit/internal/ledger"
	"github.com/replayaudit/replayaudit/internal/server"
)

func TestADeliveryThatAnUpgradeRepeatsHoldsUpNoNewVerdict(t *testing.T) {
	t.Parallel()
	l := openLedger(t)
	before := startNode(t, l, server.Config{})
	before.submit(fixture.Inquest("run", 5, 2)...)
	named, err := before.Verdicts(t.Context(), &api.VerdictsRequest{Run: "run"})
	fixture.Must(t, err)
	old, err := proto.Marshal(&api.Delivery{Verdict: named.Verdicts[0].Id, Host: "h2", Done: true, Time: timestamppb.New(time.Now().Add(-2 * time.Hour))})
	fixture.Must(t, err)
	_, err = l.Append(t.Context(), "sent/command", ledger.Head{}, old)
	fixture.Must(t, err)

	var told sync.Map
	after := startNode(t, l, server.Config{Hooks: []hook.Hook{{Name: "command", Target: 1, HostsPerHour: 1, Tell: func(_ context.Context, e hook.Event) error {
		told.Store(e.GetHost(), nil)
		return nil
	}}}})
	awaitDelivery := func(host string) {
		fixture.Eventually(t, "the hook hears of "+host, func() bool { _, heard := told.Load(host); return heard })
	}
	awaitDelivery("h2")
	after.submit(fixture.Inquest("run", 6, 3)...)
	awaitDelivery("h3")
}
