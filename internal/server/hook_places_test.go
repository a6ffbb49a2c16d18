package server

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/hook"
)

func TestAPlaceThatEndsDuringASlowTryGoesToTheHostThatWaits(t *testing.T) {
	s := idleServers(t)[0]
	var told []string
	during := func() {}
	hs := s.newHookSender(hook.Hook{Name: "command", HostsPerHour: 2, Tell: func(_ context.Context, e hook.Event) error {
		told = append(told, e.GetHost())
		during()
		during = func() {}
		return errors.New("it has timed out")
	}})
	for host := 2; host <= 4; host++ {
		s.mustJudge(t, "", fixture.Inquest("run", uint32(host), host)...)
		fixture.Eventually(t, "the places are taken in turn", func() bool {
			return hs.round(t.Context()) != nil && len(hs.countedAt) == min(host-1, 2)
		})
	}
	during = func() { hs.countedAt["h3"] = time.Now().Add(-time.Hour) }
	fixture.Eventually(t, "the hook hears of h4", func() bool { return hs.round(t.Context()) != nil && slices.Contains(told, "h4") })
}
