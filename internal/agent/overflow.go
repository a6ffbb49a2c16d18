package agent

import (
	"context"
	"os"
	"path/filepath"
	"time"
)

// A record that does not fit in the spool is written to the host's second spool, in the run's folder.
// A worker leaves a link to that in SPOOL/overflow when it starts, and touches the link whenever it
// has had to use it, which needs no room. The agent ships both outboxes as one.
const (
	// overflowRescan is how often a second spool is listed if its link was not touched. It is long, because
	// all hosts share that file system.
	overflowRescan = time.Minute
	// overflowLinkLife is how long after it was last touched a link is deleted, if its run's folder is gone.
	overflowLinkLife = 24 * time.Hour
)

// overflow is what was last seen behind one link.
type overflow struct {
	touchedAt, listedAt time.Time
	records             []string
}

// followOverflow updates the list of overflowed records whenever it is told to look. It runs in a goroutine of
// its own, because a shared file system may hang.
func (s *spool) followOverflow(ctx context.Context, look <-chan struct{}, changed chan<- struct{}) {
	for seen := map[string]overflow{}; ; {
		var records []string
		seen = s.lookAtOverflow(seen)
		for _, each := range seen {
			records = append(records, each.records...)
		}
		if s.overflowed.Store(&records); len(records) > 0 {
			signal(changed)
		}
		select {
		case <-look:
		case <-ctx.Done():
			return
		}
	}
}

// lookAtOverflow lists the second spools that may have changed since before.
func (s *spool) lookAtOverflow(before map[string]overflow) map[string]overflow {
	now := map[string]overflow{}
	links, _ := os.ReadDir(s.overflowLinks) // There are none until a job has started.
	for _, entry := range links {
		link, last := filepath.Join(s.overflowLinks, entry.Name()), before[entry.Name()]
		info, err := entry.Info()
		if err != nil {
			continue
		}
		if len(last.records) == 0 && info.ModTime().Equal(last.touchedAt) && time.Since(last.listedAt) < overflowRescan {
			now[entry.Name()] = last
			continue
		}
		found := overflow{touchedAt: info.ModTime(), listedAt: time.Now()}
		outbox := filepath.Join(link, "outbox")
		names, _ := listRecords(outbox) // It exists only once it has been needed.
		for _, name := range names {
			found.records = append(found.records, filepath.Join(outbox, name))
		}
		now[entry.Name()] = found
		if target, err := os.Readlink(link); err == nil && time.Since(info.ModTime()) > overflowLinkLife {
			if _, err := os.Stat(filepath.Dir(target)); os.IsNotExist(err) {
				_ = os.Remove(link) // if it fails, the next look tries again
			}
		}
	}
	return now
}
