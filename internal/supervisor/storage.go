package supervisor

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/replayaudit/replayaudit/internal/identity"
)

const (
	// fromScratch, as Begin, is a person's order to begin at step 0.
	fromScratch = "from-scratch"
	// clockSlack is how far the storage's clock may be behind the service's.
	clockSlack = 5 * time.Minute
)

// missingStorage returns an error if the service has checkpoints of a run in a folder that shows none here, and that
// is not known to have been deleted.
func (c Config) missingStorage(ctx context.Context, folder string) error {
	if folder == "" || c.beginsAnew || identity.Look(identity.AuditFolder(folder)).Run != "" {
		return nil
	}
	var graded []time.Time
	runs, err := c.namesakes(ctx)
	for _, r := range runs {
		isHere := sameFolder(r.Folder, folder) || filepath.Base(r.Folder) == identity.DefaultFolder && sameFolder(filepath.Dir(r.Folder), folder)
		if !isHere {
			continue
		}
		listed, err := c.checkpoints(ctx, r)
		if err != nil {
			return err
		}
		for _, each := range listed.Checkpoints {
			if each.Step > 0 {
				graded = append(graded, each.Time.AsTime())
			}
		}
	}
	if slices.SortFunc(graded, time.Time.Compare); len(graded) == 0 || wasDeleted(folder, graded[0], graded[len(graded)-1]) {
		return err
	}
	return fmt.Errorf("the service has checkpoints of %s in %s, but this machine sees no run there. Mount its storage. "+
		"To begin anew, set REPLAYAUDIT_RESUME=%s", c.Run, folder, fromScratch)
}

// wasDeleted reports whether a folder that was in use between two times has left the parent that is here now. That parent
// may instead be a mount point without its storage, which never held it.
func wasDeleted(folder string, from, until time.Time) bool {
	parent := filepath.Dir(folder)
	info, err := os.Stat(parent)
	if err != nil || !identity.Look(folder).Missing {
		return false
	}
	if changed := info.ModTime(); !changed.After(birthOf(parent)) || changed.Before(from.Add(-clockSlack)) {
		return false // Nothing has left it.
	}
	// A mount point also changes when a launcher puts its logs there, but then it has nothing that is as old as the run.
	entries, err := os.ReadDir(parent)
	return err == nil && (len(entries) == 0 || slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		info, err := entry.Info()
		born := birthOf(filepath.Join(parent, entry.Name()))
		return err == nil && (info.ModTime().Before(until) || !born.IsZero() && born.Before(until))
	}))
}

// birthOf is zero where the file system does not say.
func birthOf(path string) time.Time {
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &s) != nil || s.Mask&unix.STATX_BTIME == 0 || s.Btime.Sec == 0 {
		return time.Time{}
	}
	return time.Unix(s.Btime.Sec, int64(s.Btime.Nsec))
}
