package server

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/choice"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	// A sweep looks at the files of this many lost checkpoints, and on request at those of as many usable ones of each
	// sort. Of the others it only sees whether they are there: each once, and then this many in turn.
	sweptAtOnce = 16
	// readBackGoodFor is how long a certificate stands in for this node's first hashing of its files.
	readBackGoodFor = 10 * time.Minute
)

// files knows whether a run's checkpoints are usable. It checks the files if this node can see them, and
// otherwise relies on the findings in the ledger.
type files struct {
	disabled bool // Config.NoFileChecks
	// since is when this node learned of the run.
	since time.Time
	// folderOf returns a checkpoint's path and files.
	folderOf func(judge.Checkpoint) (*pb.Checkpoint, error)

	checks   stream[*api.FileCheck]
	problems map[string]string // guarded by checks; by checkpoint.ID, for those last found unusable

	mu        sync.Mutex
	sightings map[string]sighting // by the certificate's id
	pins      pins
	turn      int // belongs to the sweep in progress
}

// sighting is what this node last saw of a checkpoint. A monitor holds a whole list of files, so most have none.
type sighting struct {
	monitor *checkpoint.Monitor
	err     error
}

func (f *files) init(s *server, r *run) {
	f.disabled, f.problems, f.sightings = s.NoFileChecks, map[string]string{}, map[string]sighting{}
	f.since = time.Now()
	f.folderOf = func(c judge.Checkpoint) (*pb.Checkpoint, error) { return r.folderOf(s.alive, c) }
	f.checks.ledger, f.checks.name = s.ledger, filesPrefix+r.name
	f.checks.apply = func(check *api.FileCheck) {
		if f.problems[check.Id] = check.Problem; check.Problem == "" {
			delete(f.problems, check.Id)
		}
	}
}

// folderOf returns a checkpoint's path and files. It reads them from the ledger if the judge no longer keeps
// them.
func (r *run) folderOf(ctx context.Context, c judge.Checkpoint) (*pb.Checkpoint, error) {
	if c.Folder != nil {
		return c.Folder, nil
	}
	page, err := r.entries.read(ctx, c.Seq, 1)
	if err != nil {
		return nil, err
	}
	if len(page) == 0 {
		return nil, diverged(r.entries.name, c.Seq, "it is missing")
	}
	entry, err := r.entries.decode(page[0])
	return &pb.Checkpoint{Path: c.Path, Files: entry.GetCertificate().GetFiles()}, err
}

// monitorOf returns the monitor of a checkpoint, and creates it if need be.
func (f *files) monitorOf(c judge.Checkpoint) *checkpoint.Monitor {
	f.mu.Lock()
	defer f.mu.Unlock()
	seen, known := f.sightings[c.Id]
	if !known {
		seen.err = checkpoint.ErrUnfinished
	}
	if seen.monitor == nil && c.Folder != nil {
		seen.monitor = checkpoint.NewMonitor(c.Folder)
	} else if seen.monitor == nil {
		seen.monitor = checkpoint.NewLazyMonitor(c.Path, func() (*pb.Checkpoint, error) { return f.folderOf(c) })
	}
	f.sightings[c.Id] = seen
	return seen.monitor
}

// expire is for a caller that may have just changed some files.
func (f *files) expire() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, seen := range f.sightings {
		if seen.monitor != nil {
			seen.monitor.Expire()
		}
	}
}

// seen returns what this node last found of a checkpoint, as checkpoint.Monitor.Last does. It touches no file.
func (f *files) seen(c judge.Checkpoint) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	seen, known := f.sightings[c.Id]
	switch {
	case f.disabled:
		return checkpoint.ErrUnseen
	case !known:
		return checkpoint.ErrUnfinished
	case seen.monitor != nil && f.mayHaveChanged(c, seen.monitor):
		return checkpoint.ErrHashing
	case seen.monitor == nil || seen.err != nil && errors.Is(seen.monitor.Last(), checkpoint.ErrUnfinished):
		return seen.err
	}
	return seen.monitor.Last()
}

// mayHaveChanged reports whether the files are being hashed, and nothing speaks for them meanwhile. A certificate
// does if this node has just seen it come, since a host read them back for that.
func (f *files) mayHaveChanged(c judge.Checkpoint, m *checkpoint.Monitor) bool {
	hashing, again := m.IsSlowToHash()
	certified := c.Time.AsTime()
	return hashing && (again || certified.Before(f.since) || time.Since(certified) > readBackGoodFor)
}

// checkLocally is like seen, but first looks at the files, unless that is slow. No answer may call it.
func (f *files) checkLocally(ctx context.Context, c judge.Checkpoint) error {
	if f.disabled {
		return checkpoint.ErrUnseen
	}
	if m := f.monitorOf(c); !m.IsSlow() {
		ctx, cancel := context.WithTimeout(ctx, checkpoint.SlowAfter)
		defer cancel()
		_ = m.Check(ctx)
	}
	return f.seen(c)
}

// sweepFiles looks at the files of the newest few usable checkpoints of each sort that an answer could choose from.
func (r *run) sweepFiles(ctx context.Context, few int) {
	type sort struct {
		grade               pb.Grade
		training            uint32
		doubtful, withdrawn bool
	}
	f, usable, lost, slow, listed := &r.files, map[sort]int{}, 0, 0, map[string]bool{}
	var others []judge.Checkpoint
	for c := range r.choice().Tolerable(judge.AnyDoubt, pb.Grade_sampled) {
		its, before := sort{c.Grade, c.FirstAttempt(), c.Doubt.Reason != "", c.Doubt.Withdrawn}, f.seen(c)
		if listed[c.Id] = true; usable[its] >= few || lost >= sweptAtOnce && before != nil && !errors.Is(before, checkpoint.ErrUnfinished) {
			others = append(others, c)
			continue
		}
		f.monitorOf(c).NoticeWrites()
		switch err := f.checkLocally(ctx, c); {
		case err == nil:
			usable[its]++
		case !errors.Is(err, checkpoint.ErrUnfinished):
			lost++
		default:
			if slow++; slow == choice.MaxUnfinished {
				return
			}
		}
	}
	f.turn++
	for i, c := range others {
		before := f.seen(c)
		isDamaged := before != nil && !errors.Is(before, checkpoint.ErrGone) && !errors.Is(before, checkpoint.ErrUnseen)
		switch {
		case errors.Is(before, checkpoint.ErrUnfinished):
			before = checkpoint.Find(c.Path)
		case i/sweptAtOnce != f.turn%((len(others)-1)/sweptAtOnce+1):
		case isDamaged:
			before = f.checkLocally(ctx, c)
		default:
			before = checkpoint.Find(c.Path)
		}
		f.mu.Lock()
		f.sightings[c.Id] = sighting{err: before}
		f.mu.Unlock()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.sightings, func(id string, _ sighting) bool { return !listed[id] })
}

// reported returns the last finding in the ledger. Without one the checkpoint counts as usable, since a host
// read its files back for the certificate.
func (f *files) reported(c judge.Checkpoint) error {
	f.checks.RLock()
	defer f.checks.RUnlock()
	if problem := f.problems[c.FolderID]; problem != "" {
		return errors.New(problem)
	}
	return nil
}

// problemOf returns what was last found wrong with c, here or else elsewhere. It touches no file.
func (f *files) problemOf(c judge.Checkpoint) error {
	if err := f.seen(c); !saysNothing(err) {
		return err
	}
	return f.reported(c)
}

// saysNothing reports whether what this node has seen of a checkpoint leaves it to the ledger.
func saysNothing(seen error) bool {
	return errors.Is(seen, checkpoint.ErrUnseen) || errors.Is(seen, checkpoint.ErrUnfinished) && !errors.Is(seen, checkpoint.ErrHashing)
}

// check returns nil if c is usable, checkpoint.ErrUnfinished, or what is wrong with it. No answer may call it.
func (f *files) check(ctx context.Context, c judge.Checkpoint) error {
	if err := f.checkLocally(ctx, c); !errors.Is(err, checkpoint.ErrUnseen) {
		return err
	}
	return f.reported(c)
}
