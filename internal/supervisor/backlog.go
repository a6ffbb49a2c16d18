package supervisor

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/identity"
)

// awaitBacklog waits while the run's folder is over one checkpoint ahead of its grades, and evidence is arriving. A
// restart would give that training up. It returns the run's status.
func (c Config) awaitBacklog(ctx context.Context) (*api.RunStatus, error) {
	var progress string
	for since := time.Now(); ; {
		now, err := c.status(ctx)
		if now == nil {
			return nil, err
		}
		listed, err := c.checkpoints(ctx, now)
		later, unread := client.ListUngraded(c.folderOf(now), listed.GetCheckpoints())
		if err = cmp.Or(err, unread); err != nil || !hasTwoSteps(later) {
			return now, err
		}
		if p := fmt.Sprint(now.Attempt, now.Step, later[0]); p != progress {
			progress, since = p, time.Now()
		}
		if time.Since(since) >= c.Grace || !sleep(ctx, pollPeriod) {
			c.Log.Warn("checkpoints still have no grade", "from_step", later[0].Step, "to_step", later[len(later)-1].Step)
			return now, nil
		}
	}
}

// lostBacklog returns an error if the run has trained for over one checkpoint's interval beyond all that the service has heard.
func (c Config) lostBacklog(now *api.RunStatus) error {
	if now == nil {
		return nil
	}
	later, err := client.CheckpointsAfter(c.folderOf(now), client.Point{Attempt: now.Attempt, Step: now.Step})
	if later = slices.DeleteFunc(later, func(p client.Point) bool { return p.Step <= now.Step }); !hasTwoSteps(later) {
		return err
	}
	last := later[len(later)-1]
	return fmt.Errorf("the service has heard of step %d, but %s has checkpoints up to step %d of attempt %d. "+
		"If the hosts' agents have ended, run 'replayaudit agent --spool DIR' on each. Or set REPLAYAUDIT_RESUME to the checkpoint to go on from",
		now.Step, c.folderOf(now), last.Step, last.Attempt)
}

func hasTwoSteps(points []client.Point) bool {
	return slices.ContainsFunc(points, func(p client.Point) bool { return p.Step != points[0].Step })
}

// beginsAtItsOwn reports whether Begin is in the run's folder, or in a framework's output folder around that.
func (c Config) beginsAtItsOwn(now *api.RunStatus) bool {
	begin, err := filepath.Abs(c.Begin)
	folder := strings.TrimSuffix(resolved(c.folderOf(now)), "/"+identity.DefaultFolder)
	return err == nil && c.Begin != "" && strings.HasPrefix(resolved(begin), folder+"/")
}
