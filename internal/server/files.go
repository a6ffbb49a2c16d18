package server

import (
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	// How long to wait for one checkpoint's files to be checked. A search for a usable one ends at
	// the third that takes longer, or it would set the node reading every checkpoint at once.
	checkTimeout  = 300 * time.Millisecond
	maxUnfinished = 3
	// Nearly always one of the newest few checkpoints is usable, so those are fetched first.
	fewCheckpoints = 8
	maxMonitors    = 8192
	// A monitor holds a whole list of files. It goes once this many newer ones have been made, unless it is in use.
	keptMonitors = 256
	inUseFor     = 10 * time.Second
)

// files knows whether a run's checkpoints are usable: by looking if this node can see them, and
// otherwise by what others found.
type files struct {
	blind bool

	checks   stream[*api.FileCheck]
	problems map[string]string // guarded by checks; by checkpoint.ID, for those last found unusable

	mu       sync.Mutex
	monitors map[string]*monitored // by the certificate's id
	active   []*monitored          // those with a monitor, oldest first
	pins     pins
}

type monitored struct {
	certified judge.Checkpoint
	id        string
	// Guarded by files.mu.
	monitor  *checkpoint.Monitor
	lookedAt time.Time
}

func (f *files) init(s *server, run string) {
	f.blind, f.problems, f.monitors = s.NoFileChecks, map[string]string{}, map[string]*monitored{}
	f.checks.ledger, f.checks.name = s.ledger, filesPrefix+run
	f.checks.apply = func(check *api.FileCheck) {
		if f.problems[check.Id] = check.Problem; check.Problem == "" {
			delete(f.problems, check.Id)
		}
	}
}

func (f *files) of(c judge.Checkpoint) *monitored {
	f.mu.Lock()
	defer f.mu.Unlock()
	m := f.monitors[c.Id]
	if m == nil {
		if len(f.monitors) == maxMonitors {
			clear(f.monitors)
		}
		m = &monitored{certified: c, id: checkpoint.ID(c.Folder())}
		f.monitors[c.Id] = m
	}
	return m
}

func (f *files) monitorOf(m *monitored) *checkpoint.Monitor {
	f.mu.Lock()
	defer f.mu.Unlock()
	if m.lookedAt = time.Now(); m.monitor != nil {
		return m.monitor
	}
	// Looking at two for each that is made lets the list shrink again.
	for i := 0; i < 2 && len(f.active) >= keptMonitors; i++ {
		old := f.active[0]
		if f.active = f.active[1:]; time.Since(old.lookedAt) < inUseFor {
			f.active = append(f.active, old)
		} else {
			old.monitor = nil
		}
	}
	m.monitor, f.active = checkpoint.NewMonitor(m.certified.Folder()), append(f.active, m)
	return m.monitor
}

// look is this node's own finding, as from checkpoint.Monitor.
func (f *files) look(ctx context.Context, m *monitored) error {
	if f.blind {
		return checkpoint.ErrUnseen
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	return f.monitorOf(m).Check(ctx)
}

// reported is the last finding in the ledger. Until there is one, the last to look was the host
// that read the files back for the certificate.
func (f *files) reported(m *monitored) error {
	f.checks.RLock()
	defer f.checks.RUnlock()
	if problem := f.problems[m.id]; problem != "" {
		return errors.New(problem)
	}
	return nil
}

// check returns nil if c is usable, checkpoint.ErrUnfinished, or what is wrong with it.
func (f *files) check(ctx context.Context, c judge.Checkpoint) error {
	m := f.of(c)
	if err := f.look(ctx, m); !errors.Is(err, checkpoint.ErrUnseen) {
		return err
	}
	return f.reported(m)
}

// resumable lists the checkpoints of at least a grade, newest first. The judge is not locked while
// the caller looks at their files.
func (r *run) resumable(accept pb.Grade) iter.Seq[judge.Checkpoint] {
	fetch := func(limit int) (list []judge.Checkpoint) {
		r.entries.RLock()
		defer r.entries.RUnlock()
		for c := range r.judge.Resumable(accept) {
			if list = append(list, c); len(list) == limit {
				break
			}
		}
		return list
	}
	return func(yield func(judge.Checkpoint) bool) {
		few := fetch(fewCheckpoints)
		given := make(map[string]bool, len(few))
		for _, c := range few {
			if given[c.Id] = true; !yield(c) {
				return
			}
		}
		if len(few) < fewCheckpoints {
			return
		}
		for _, c := range fetch(maxMonitors) {
			if !given[c.Id] && !yield(c) {
				return
			}
		}
	}
}
