package server_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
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

func TestAHooksLimitIsNotSavedUpWhileItFails(t *testing.T) {
	t.Parallel()
	var tried sync.Map
	var tries atomic.Int32
	failing := hook.Hook{Name: "command", HostsPerHour: 1, Tell: func(_ context.Context, e hook.Event) error {
		tried.Store(e.GetHost(), nil)
		tries.Add(1)
		return errors.New("the scheduler is away")
	}}
	l := openLedger(t)
	n := startNode(t, l, server.Config{Hooks: []hook.Hook{failing}})
	n.submit(fixture.Inquest("run", 5, 2)...)
	fixture.Eventually(t, "h2 has used up this hour's limit", func() bool { return tries.Load() > 0 })
	n.submit(fixture.Inquest("run", 6, 3)...)
	named, err := n.Verdicts(t.Context(), &api.VerdictsRequest{Run: "run"})
	if err != nil || len(named.Verdicts) != 2 {
		t.Fatal(named, err)
	}

	// Say that the delivery of h3 began in an earlier hour.
	began, err := proto.Marshal(&api.Delivery{Verdict: named.Verdicts[1].Id, Host: "h3", Time: timestamppb.New(time.Now().Add(-2 * time.Hour))})
	fixture.Must(t, err)
	head, err := l.Head(t.Context(), "sent/command")
	fixture.Must(t, err)
	_, err = l.Append(t.Context(), "sent/command", head, began)
	fixture.Must(t, err)
	before := tries.Load()
	fixture.Eventually(t, "a whole round has passed", func() bool { return tries.Load() > before+2 })
	if _, told := tried.Load("h3"); told {
		t.Error("with a limit of one host, the hook was told of two")
	}
}

// failingForHours starts a node whose hook began to fail for some named hosts two hours ago.
func failingForHours(t *testing.T, h hook.Hook, hosts ...int) *node {
	l := openLedger(t)
	before, head := startNode(t, l, server.Config{}), ledger.Head{}
	for _, host := range hosts {
		before.submit(fixture.Inquest("run", uint32(host), host)...)
	}
	named, err := before.Verdicts(t.Context(), &api.VerdictsRequest{Run: "run"})
	if err != nil || len(named.Verdicts) != len(hosts) {
		t.Fatal(named, err)
	}
	for _, v := range named.Verdicts {
		began, err := proto.Marshal(&api.Delivery{Verdict: v.Id, Host: v.Host, Time: timestamppb.New(time.Now().Add(-2 * time.Hour))})
		fixture.Must(t, err)
		head, err = l.Append(t.Context(), "sent/"+h.Name, head, began)
		fixture.Must(t, err)
	}
	return startNode(t, l, server.Config{Hooks: []hook.Hook{h}})
}

func TestHostsThatAHookAlwaysRefusesLeavePlacesForNewVerdicts(t *testing.T) {
	t.Parallel()
	var tries, taken atomic.Int32
	n := failingForHours(t, hook.Hook{Name: "command", HostsPerHour: 4, Tell: func(_ context.Context, e hook.Event) error {
		if e.GetHost() > "h5" {
			taken.Add(1)
			return nil
		}
		tries.Add(1)
		return errors.New("no such node")
	}}, 2, 3, 4, 5)
	fixture.Eventually(t, "a whole round has passed", func() bool { return tries.Load() > 4 })
	for host := 6; host <= 8; host++ {
		n.submit(fixture.Inquest("run", uint32(host), host)...)
	}
	fixture.Eventually(t, "two new hosts are taken", func() bool { return taken.Load() >= 2 })
	before := tries.Load()
	fixture.Eventually(t, "another round has passed", func() bool { return tries.Load() > before+2 })
	if taken.Load() > 2 {
		t.Error("with a limit of four hosts, the hook was told of five")
	}
}
