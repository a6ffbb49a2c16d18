package supervisor

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/outbox"
	"github.com/replayaudit/replayaudit/internal/pb/factpb"
)

// planEvenAlone is like plan, but while the service is away it lets a crashed job go on as it was: on the same hosts,
// from its own newest checkpoint. Any other choice waits for the service. See journal/restart-without-the-service.md.
func (c Config) planEvenAlone(ctx context.Context, last start) (start, error) {
	if c.Folder == "" || !client.IsAway(ctx, c.Service) {
		return c.plan(ctx)
	}
	seen := identity.Look(c.Folder)
	s := start{hosts: last.hosts, spares: last.spares, accept: c.Accept, alone: &api.RunStatus{FullName: seen.Run, Attempt: seen.Attempt}}
	// A new supervisor cannot know which hosts were left out, unless none has ever been accused.
	facts, err := outbox.Facts(c.Folder, seen.Run)
	if s.hosts == nil && err == nil && len(c.Hosts) >= c.Need && !slices.ContainsFunc(facts, func(f *factpb.Fact) bool { return f.GetFinding() != nil }) {
		s.hosts, s.spares = c.Hosts[:c.Need], c.Hosts[c.Need:]
	}
	if slices.ContainsFunc(facts, func(f *factpb.Fact) bool { return accusesAny(f, s.hosts) }) {
		s.hosts = nil // Only the service can say whether it is named, and which spare is sound.
	}
	save, err := client.GoOnAlone(ctx, c.Service, c.Folder, c.Accept)
	if err != nil || s.hosts == nil || last.alone != nil && save.Lineage.Step == last.step {
		c.Log.Warn("the job cannot go on without the service", "reason", cmp.Or(err, errors.New("its hosts are not known to be sound, or its last start saved nothing")))
		return c.plan(ctx)
	}
	c.Log.Warn("the service is away; going on, unproved", "path", save.Path)
	s.resume, s.step = save.Path, save.Lineage.Step
	return s, nil
}

func accusesAny(f *factpb.Fact, hosts []string) bool {
	for _, accused := range f.GetFinding().GetAccused() {
		if slices.ContainsFunc(hosts, func(host string) bool { return fact.ChipOf(host, "").Host() == fact.Chip(accused.Id).Host() }) {
			return true
		}
	}
	return false
}
