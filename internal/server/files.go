package server

import (
	"context"
	"errors"
	"iter"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/usable"
)

const (
	// A search for a usable checkpoint stops after maxUnfinished that are still being checked; otherwise it would have
	// the node read every checkpoint at once.
	maxUnfinished = 3
	// Nearly always one of the newest few checkpoints is usable, so those are fetched first.
	fewCheckpoints = 8
	// A monitor holds a checkpoint's whole list of files. It is evicted once keptMonitors newer ones exist,
	// unless it was used within inUseFor.
	keptMonitors = 64
	inUseFor     = 10 * time.Second
	// Once a look has taken this long, the leader leaves the run's files to an agent, so that retention goes on.
	mountIsDeadAfter = 10 * time.Second
)

// files knows whether a run's checkpoints are usable. It checks the files if this node can see them, and
// otherwise relies on the findings in the ledger.
type files struct {
	storage Storage // nil if this node reads none
	// folderOf returns a checkpoint's path and files.
	folderOf func(judge.Checkpoint) (*pb.Checkpoint, error)

	checks   stream[*api.FileCheck]
	problems map[string]string // guarded by checks; by checkpoint.ID, for those last found unusable

	mu       sync.Mutex
	monitors map[string]*monitored // by the certificate's id
	active   []*monitored          // the same, oldest first
	pins     pins
}

type monitored struct {
	look[error]
	monitor     *checkpoint.Monitor
	certificate string
}

func (f *files) init(s *server, r *run) {
	f.storage, f.problems, f.monitors = s.folders.storage, map[string]string{}, map[string]*monitored{}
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
func (f *files) monitorOf(c judge.Checkpoint) *monitored {
	f.mu.Lock()
	defer f.mu.Unlock()
	m := f.monitors[c.Id]
	if m == nil {
		// Consider two monitors for eviction for each one created, so that the list can shrink again.
		for i := 0; i < 2 && len(f.active) >= keptMonitors; i++ {
			old := f.active[0]
			if f.active[0], f.active = nil, f.active[1:]; !old.isIdle(inUseFor) {
				f.active = append(f.active, old)
			} else {
				delete(f.monitors, old.certificate)
			}
		}
		m = &monitored{certificate: c.Id, monitor: checkpoint.NewMonitor(c.Folder), look: look[error]{spared: true, askedAt: time.Now()}}
		if c.Folder == nil {
			m.monitor = checkpoint.NewLazyMonitor(c.Path, func() (*pb.Checkpoint, error) { return f.folderOf(c) })
		}
		f.monitors[c.Id], f.active = m, append(f.active, m)
	}
	return m
}

// checkLocally checks a checkpoint's files on this machine. Its result is that of checkpoint.Monitor.Check.
func (f *files) checkLocally(ctx context.Context, c judge.Checkpoint) error {
	if f.storage == nil || viewIn(ctx).leavesFiles {
		return checkpoint.ErrUnseen
	}
	m := f.monitorOf(c)
	if problem, isRecent := m.get(ctx, func() error { return f.storage.Files(m.monitor) }); isRecent {
		return problem
	}
	return checkpoint.ErrUnfinished
}

// beginLooks has many checkpoints looked at side by side. One after another they would use up an answer's patience.
func (f *files) beginLooks(ctx context.Context, all []judge.Checkpoint) {
	ctx, impatient := withView(ctx, viewIn(ctx).ofAnotherRun())
	impatient.gaveUp.Store(true)
	for _, c := range all {
		if usable.Decide(c.Facts(), notWithdrawn.Terms(pb.Grade_sampled)) == usable.None {
			_ = f.checkLocally(ctx, c)
		}
	}
}

// isMountDead reports whether some look at the run's files is long overdue.
func (f *files) isMountDead() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.active, func(m *monitored) bool { return m.hasTaken(mountIsDeadAfter) })
}

// reported returns the last finding in the ledger.
func (f *files) reported(c judge.Checkpoint) error {
	f.checks.RLock()
	defer f.checks.RUnlock()
	if problem := f.problems[c.FolderID]; problem != "" {
		return errors.New(problem)
	}
	return nil
}

func (f *files) findings(ctx context.Context, c judge.Checkpoint) usable.Files {
	return usable.Files{Here: f.checkLocally(ctx, c), Reported: f.reported(c)}
}

// check returns nil if c's files are usable, checkpoint.ErrUnfinished, or what is wrong with them.
func (f *files) check(ctx context.Context, c judge.Checkpoint) error {
	return f.findings(ctx, c).Problem(usable.Terms{})
}

// inPlace returns c or, if that was moved aside, a usable checkpoint of the same state that still lies where
// its framework wrote it, and where the framework's own tools look.
func (r *run) inPlace(ctx context.Context, t judge.Tolerance, c judge.Checkpoint) judge.Checkpoint {
	if !checkpoint.IsMoved(c.Path) {
		return c
	}
	for twin := range r.resumable(t, c.Grade, nil) {
		if isAfter(c, twin) {
			break
		}
		// One of the same name is the place that c has left.
		stays := !checkpoint.IsMoved(twin.Path) && filepath.Base(twin.Path) != filepath.Base(c.Path)
		if stays && !isAfter(twin, c) && twin.State == c.State && twin.Grade == c.Grade && r.files.check(ctx, twin) == nil {
			return twin
		}
	}
	return c
}

// resumable yields the resumable checkpoints of grade accept or better, newest first. The caller may add
// grades to enough as it goes, and those are then skipped. The judge is not locked while the caller runs, so
// the caller may check files.
func (r *run) resumable(t judge.Tolerance, accept pb.Grade, enough map[pb.Grade]bool) iter.Seq[judge.Checkpoint] {
	fetch := func(limit int) (list []judge.Checkpoint) {
		r.entries.RLock()
		defer r.entries.RUnlock()
		for c := range r.judge.Tolerable(t, accept, slices.Collect(maps.Keys(enough))...) {
			if list = append(list, c); len(list) == limit {
				break
			}
		}
		return list
	}
	return func(yield func(judge.Checkpoint) bool) {
		given := map[string]bool{}
		for limit := fewCheckpoints; ; limit *= 4 {
			list := fetch(limit)
			for _, c := range list {
				if given[c.Id] || enough[c.Grade] {
					continue
				}
				if given[c.Id] = true; !yield(c) {
					return
				}
			}
			if len(list) < limit {
				return
			}
		}
	}
}
