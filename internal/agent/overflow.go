package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A record that does not fit in the spool is written to the host's second spool, in the run's folder.
// A worker leaves a link to that in SPOOL/overflow when it starts, and touches the link whenever it
// has had to use it, which needs no room. The agent ships both outboxes as one.
//
// A long link needs room too. If the disk is full from the start, the worker writes the path over a file that the
// agent has reserved, and moves that there as NAME.path.
const (
	// overflowRescan is how often a second spool is listed if its link was not touched. It is long, because
	// all hosts share that file system.
	overflowRescan = time.Minute
	// overflowLinkLife is how long after it was last touched a link is deleted, if its run's folder is gone.
	overflowLinkLife = 24 * time.Hour
	// overflowPatience is how long the other second spools wait for a look at one.
	overflowPatience = 10 * time.Second
	reserveFolder    = "overflow-reserve"
	reservedLinks    = 4
	maxPathBytes     = 4096
)

// overflow is what was last seen behind one link, or behind all.
type overflow struct {
	touchedAt, listedAt time.Time
	records             []string
	setAside            int
	// err says why there may be more records.
	err error
}

// reserveLinks sets room aside for the links of jobs that start on a full disk.
func (s *spool) reserveLinks() error {
	folder := filepath.Join(s.dir, reserveFolder)
	err := os.Mkdir(folder, 0o770)
	if errors.Is(err, fs.ErrExist) {
		err = nil
	}
	for i := 0; i < reservedLinks && err == nil; i++ {
		room, draft := filepath.Join(folder, fmt.Sprint(i, ".room")), filepath.Join(folder, "draft")
		if _, err = os.Stat(room); errors.Is(err, fs.ErrNotExist) {
			if err = os.WriteFile(draft, make([]byte, maxPathBytes), 0o666); err == nil {
				err = os.Rename(draft, room)
			}
		}
	}
	return err
}

// followOverflow updates the list of overflowed records whenever it is told to look. It runs in a goroutine of
// its own, because a shared file system may hang.
func (s *spool) followOverflow(ctx context.Context, look <-chan struct{}, changed chan<- struct{}) {
	for seen := map[string]overflow{}; ; {
		var all overflow
		seen, all.err = s.lookAtOverflow(seen)
		for _, each := range seen {
			all.records, all.setAside = append(all.records, each.records...), all.setAside+each.setAside
			if !errors.Is(each.err, fs.ErrPermission) { // Another user's run is no reason to stay.
				all.err = cmp.Or(all.err, each.err)
			}
		}
		slices.Sort(all.records)
		if s.overflowed.Store(&all); len(all.records) > 0 {
			signal(changed)
		}
		select {
		case <-look:
		case <-ctx.Done():
			return
		}
	}
}

// lookAtOverflow lists the second spools that may have changed since before. Several workers may each have left a
// file for the same one, whose names begin alike.
func (s *spool) lookAtOverflow(before map[string]overflow) (map[string]overflow, error) {
	now := map[string]overflow{}
	links, unlisted := os.ReadDir(s.overflowLinks)
	for _, entry := range links {
		id, _, _ := strings.Cut(entry.Name(), ".")
		link, last := filepath.Join(s.overflowLinks, entry.Name()), before[id]
		info, err := entry.Info()
		if _, done := now[id]; done || err != nil || filepath.Ext(link) == ".tmp" {
			unlisted = cmp.Or(unlisted, unlessAbsent(err))
			continue
		}
		quiet := len(last.records) == 0 && (last.err == nil || errors.Is(last.err, fs.ErrPermission))
		if quiet && info.ModTime().Equal(last.touchedAt) && time.Since(last.listedAt) < overflowRescan {
			now[id] = last
			continue
		}
		found := s.lookBehind(id, link, info.ModTime(), last.listedAt.IsZero() || last.err != nil)
		if found.err != nil && last.err == nil {
			s.log.Warn("cannot read a second spool, where evidence may wait", "error", found.err)
		}
		now[id] = found
	}
	return now, unlessAbsent(unlisted)
}

// lookBehind lists the second spool that a link stands for, and deletes a link that is no longer needed. One run's
// storage may hang, and must not hold up the others. So a look that is overdue goes on by itself, and no second one begins.
func (s *spool) lookBehind(id, link string, touchedAt time.Time, first bool) overflow {
	done, isOverdue := s.overdueLooks[id]
	if !isOverdue {
		done = make(chan overflow, 1)
		go func() {
			began := time.Now()
			dir, target, err := follow(link)
			found := overflow{err: unlessAbsent(err)}
			if err == nil {
				found = s.lookAt(dir, first)
			}
			if err == nil && time.Since(touchedAt) > overflowLinkLife && isDeleted(filepath.Dir(target)) {
				_ = os.Remove(link) // if it fails, the next look tries again
			}
			found.touchedAt, found.listedAt = touchedAt, began
			done <- found
		}()
	}
	if !isOverdue || len(done) > 0 {
		select {
		case found := <-done:
			delete(s.overdueLooks, id)
			return found
		case <-time.After(overflowPatience):
		}
	}
	if s.overdueLooks == nil {
		s.overdueLooks = map[string]chan overflow{}
	}
	s.overdueLooks[id] = done
	return overflow{err: fmt.Errorf("the storage behind %s does not answer", link)}
}

// follow returns the path by which to reach the second spool that a link stands for, and that spool's own.
func follow(link string) (dir, target string, err error) {
	if info, err := os.Lstat(link); err == nil && info.Mode().IsRegular() {
		path, err := readRecordFile(link)
		if err == nil && !filepath.IsAbs(string(path)) {
			err = fs.ErrNotExist
		}
		return string(path), string(path), err
	}
	target, err = os.Readlink(link)
	return link, target, err
}

// isDeleted reports whether a folder is gone, and not just unmounted, which leaves an empty folder above it.
func isDeleted(folder string) bool {
	for above := folder; ; above = filepath.Dir(above) {
		if dir, err := os.Open(above); err == nil {
			defer dir.Close()
			entries, _ := dir.Readdirnames(1)
			return above != folder && len(entries) > 0
		} else if !errors.Is(err, fs.ErrNotExist) || above == filepath.Dir(above) {
			return false
		}
	}
}

// lookAt lists a second spool, which exists only once it has been needed.
func (s *spool) lookAt(dir string, first bool) (found overflow) {
	if first {
		found.err = s.takeBack(dir)
	}
	records, unlisted := pathsIn(filepath.Join(dir, "outbox"), ".ev")
	aside, err := setAsideIn(dir)
	return overflow{records: records, setAside: len(aside), err: cmp.Or(found.err, unlisted, err)}
}

// setAsideIn returns the paths of the records that any agent has set aside in the second spool at dir.
func setAsideIn(dir string) ([]string, error) {
	moved, unlisted := pathsIn(filepath.Join(dir, "set-aside"), ".ev")
	renamed, err := pathsIn(filepath.Join(dir, "outbox"), asideSuffix)
	return append(moved, renamed...), cmp.Or(unlisted, err)
}

func pathsIn(folder, suffix string) ([]string, error) {
	paths, err := listFiles(folder, suffix)
	for i, name := range paths {
		paths[i] = filepath.Join(folder, name)
	}
	return paths, unlessAbsent(err)
}
