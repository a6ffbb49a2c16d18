package supervisor

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/storage"
)

// awaitBacklog waits while the run's folder is over one checkpoint ahead of its grades, and evidence is arriving. A
// restart would give that training up. It returns the run's status.
func (c Config) awaitBacklog(ctx context.Context) (*api.RunStatus, error) {
	var progress string
	var saySo sync.Once
	for since := time.Now(); ; {
		now, err := c.status(ctx)
		if now == nil && err == nil && c.hasTrained() && time.Since(since) < c.Grace && sleep(ctx, pollPeriod) {
			saySo.Do(func() { c.Log.Warn("waiting for the run's first evidence") })
			continue
		} else if now == nil {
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

// hasTrained reports whether the run's folder shows that there is evidence to wait for.
func (c Config) hasTrained() bool { return identity.Look(c.folder()).Attempt > 0 }

// skippedBacklog returns an error if the newest attempt began beyond checkpoints that have no grade, as from a path that was
// given after a restore, and has none of its own with a grade.
func (c Config) skippedBacklog(ctx context.Context, now *api.RunStatus) error {
	if now == nil {
		return nil
	}
	listed, err := c.checkpoints(ctx, now)
	later, unread := client.ListUngraded(c.folderOf(now), listed.GetCheckpoints())
	skipped := slices.DeleteFunc(slices.Clone(later), func(p client.Point) bool {
		return p.Step > now.Step || slices.ContainsFunc(later, func(own client.Point) bool { return own.Attempt >= now.Attempt && own.Step < p.Step })
	})
	isOneOfTwo := func(p client.Point) bool { // Each attempt may have been killed as it wrote one.
		return slices.ContainsFunc(skipped, func(other client.Point) bool { return other.Attempt == p.Attempt && other != p })
	}
	isLost := slices.ContainsFunc(skipped, isOneOfTwo) || c.beginsAtItsOwn(now) && slices.ContainsFunc(skipped, c.beginsAt)
	if err = cmp.Or(err, unread); err != nil || !isLost {
		return err
	}
	return fmt.Errorf("the job has gone on from beyond the checkpoints that the service has graded: %s has others up to step %d. "+
		"Set REPLAYAUDIT_RESUME to the checkpoint to go on from", c.folderOf(now), skipped[len(skipped)-1].Step)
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
	begin, err := storage.Abs(c.Begin)
	folder := strings.TrimSuffix(storage.Resolve(c.folderOf(now)), "/"+identity.DefaultFolder)
	return err == nil && c.Begin != "" && strings.HasPrefix(storage.Resolve(begin), folder+"/")
}

// beginsAt reports whether Begin is named after the step of a checkpoint.
func (c Config) beginsAt(p client.Point) bool {
	numbers := strings.FieldsFunc(filepath.Base(c.Begin), func(r rune) bool { return r < '0' || r > '9' })
	return len(numbers) > 0 && strings.TrimLeft(numbers[len(numbers)-1], "0") == fmt.Sprint(p.Step)
}
