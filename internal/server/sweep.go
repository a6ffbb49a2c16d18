package server

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/client"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/outbox"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

// No answer touches shared storage, which may be slow or hang. Each node looks at it in the background, and answers
// from what it last saw. Whoever loads a checkpoint checks its files again.

const (
	// A look is repeated after restShare of the time since the run was last asked about, within these bounds.
	minRest   = 200 * time.Millisecond
	maxRest   = 5 * time.Second
	restShare = 10
	sweepTick = 50 * time.Millisecond
	// Of a run that nobody has asked about for so long, only the label is looked at. A fleet has thousands.
	dormantAfter = 10 * time.Minute
)

// sweep is a run's looks. They go on side by side, so that storage which hangs holds up nothing else.
type sweep struct {
	ofFolder, ofOrigins, ofFiles look

	folder  atomic.Pointer[folderSighting]
	origins atomic.Pointer[originsSighting]
	// newestSave is the last that the folder shows to have begun, if any.
	newestSave atomic.Pointer[client.Point]
	// askedAt is when an answer or an agent's feedback last needed the run, in nanoseconds since 1970.
	askedAt atomic.Int64
	// wokenAt is when it was last needed after it had been dormant. knownAt is when this node saw the run begin.
	// It is zero for one that it found in the ledger, which starts dormant: its files may have changed unwatched.
	waking           sync.Mutex
	wokenAt, knownAt time.Time
	// deep has the next look at the files cover more checkpoints.
	deep atomic.Bool
	// onStore says that the folder is on an object store, where each look is paid for.
	onStore atomic.Bool
}

type folderSighting struct {
	identity.FolderState
	at time.Time
}

func (w *sweep) init(s *server, r *run) {
	if s.followed.Load().caughtUp {
		w.knownAt = time.Now()
	}
	w.folder.Store(&folderSighting{})
	w.origins.Store(&originsSighting{})
	w.ofOrigins.do = func() { s.readOrigins(r) }
	w.ofFolder.do = func() {
		folder, at := r.describe().Folder, time.Now()
		w.onStore.Store(storage.OnStore(folder))
		w.folder.Store(&folderSighting{identity.Look(folder), at})
		if w.idle() < dormantAfter {
			facts, _ := outbox.Facts(folder, r.name)
			_ = r.record(s.alive, facts) // The next look tries again.
			if begun := client.CheckpointsAfter(folder, client.Point{}); len(begun) > 0 && w.folder.Load().Run == r.name {
				w.newestSave.Store(&begun[len(begun)-1])
			}
		}
	}
	w.ofFiles.do = func() {
		if w.deep.Swap(false) {
			r.files.expire()
			r.sweepFiles(s.alive, sweptAtOnce)
		} else {
			r.sweepFiles(s.alive, watchedUsable)
		}
	}
}

// pendingSave needs the lock of the run's entries.
func (r *run) pendingSave() *pb.Point {
	begun := r.sweep.newestSave.Load()
	if begun == nil || begun.Attempt < r.reached().Attempt {
		return nil
	}
	for c := range r.judge.Checkpoints() {
		if begun.Compare(client.Point{Attempt: c.Attempt, Step: c.Step}) <= 0 {
			return nil
		}
	}
	return &pb.Point{Attempt: begun.Attempt, Step: begun.Step}
}

func (w *sweep) idle() time.Duration { return time.Since(time.Unix(0, w.askedAt.Load())) }

func (w *sweep) wake() {
	w.waking.Lock()
	defer w.waking.Unlock()
	wasDormant := min(w.idle(), time.Since(w.knownAt)) >= dormantAfter
	if w.askedAt.Store(time.Now().UnixNano()); wasDormant {
		w.wokenAt = time.Now()
	}
}

// isWaking reports whether the last look at the run's folder or files may be of any age, since it was dormant.
func (w *sweep) isWaking() bool {
	w.waking.Lock()
	defer w.waking.Unlock()
	return w.ofFolder.isDueSince(w.wokenAt) || w.ofFiles.isDueSince(w.wokenAt)
}

// awaitsALook reports whether an answer about a run's checkpoints must be stale until a sweep has caught up.
func (s *server) awaitsALook(r *run) bool {
	isWaking := func(each *run) bool { return each.sweep.isWaking() }
	return !s.NoFileChecks && slices.ContainsFunc(s.withAncestors([]*run{r}), isWaking)
}

// look runs a function in the background, one call at a time.
type look struct {
	do func()

	mu           sync.Mutex
	running      bool
	began, ended time.Time
	// asOf is when the last call that has ended began.
	asOf time.Time
	// next is closed when the call that follows the running one has ended. It is nil if nobody has asked for one.
	next chan struct{}
}

// again returns a channel that is closed once a call that began after this moment has ended.
func (l *look) again() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.next == nil {
		l.next = make(chan struct{})
	}
	done := l.next
	if !l.running {
		l.start()
	}
	return done
}

// start needs the lock.
func (l *look) start() {
	done := l.next
	l.running, l.began, l.next = true, time.Now(), nil
	go func() {
		l.do()
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.running, l.ended, l.asOf = false, time.Now(), l.began; l.next != nil {
			l.start()
		}
		if done != nil {
			close(done)
		}
	}()
}

func (l *look) startAfter(rest time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.running && time.Since(l.ended) >= rest {
		l.start()
	}
}

// isDueSince reports whether no call that began since then has ended. Storage that hangs holds up no answer.
func (l *look) isDueSince(then time.Time) bool {
	hangs := l.hangsIn() <= 0
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.asOf.Before(then) && !hangs
}

// hangsIn returns how long the running call has left before its storage counts as hanging.
func (l *look) hangsIn() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.running {
		return api.MaxSweepWait
	}
	return api.MaxSweepWait - time.Since(l.began)
}

func (s *server) sweepAll(ctx context.Context) {
	for tick := sweepTick; !s.NoFileChecks; {
		select {
		case <-time.After(tick):
		case <-ctx.Done():
			return
		}
		if s.mustBeCaughtUp() != nil {
			continue
		}
		s.mu.RLock()
		for _, r := range s.runs {
			idle := r.sweep.idle()
			rest := max(minRest, min(idle/restShare, maxRest, s.SilentAfter/4))
			if r.sweep.onStore.Load() {
				rest = max(rest, min(maxRest, s.SilentAfter/4))
			}
			// A job's own service shares its cores with training. The ticks between two looks would start nothing.
			if s.OwnFolder != "" && !r.sweep.folder.Load().at.IsZero() {
				tick = minRest + sweepTick
			}
			if r.recorded {
				r.sweep.ofFolder.startAfter(rest)
			}
			if idle < dormantAfter || r.sweep.origins.Load().at.IsZero() {
				r.sweep.ofOrigins.startAfter(rest)
			}
			if idle < dormantAfter {
				r.sweep.ofFiles.startAfter(rest)
			}
		}
		s.mu.RUnlock()
	}
}

// Sweep implements the API. A bare name covers all its runs, since their folders tell which is meant.
func (s *server) Sweep(ctx context.Context, request *api.SweepRequest) (*api.SweepResponse, error) {
	stale, err := s.barrier(ctx)
	if err != nil {
		return nil, err
	}
	runs := s.runsNamed(identity.Name(request.Run))
	if request.Run == "" {
		runs = s.recordedRuns()
	} else if identity.HasID(request.Run) {
		runs = slices.DeleteFunc(runs, func(r *run) bool { return r.name != strings.TrimSuffix(request.Run, "@") })
	}
	waiting, cancel := context.WithTimeout(ctx, min(time.Duration(request.WaitMs)*time.Millisecond, api.MaxSweepWait))
	defer cancel()
	var looks sync.WaitGroup
	if l := s.leader.Load(); l.client != nil && !stale && !request.Forwarded { // Status comes from there.
		looks.Go(func() {
			_, _ = l.client.Sweep(waiting, &api.SweepRequest{Run: request.Run, WaitMs: request.WaitMs, Forwarded: true})
		})
	}
	await := func(l *look) {
		if s.NoFileChecks {
			return
		}
		looks.Go(func() {
			for done := l.again(); l.hangsIn() > 0; {
				select {
				case <-time.After(l.hangsIn()):
				case <-done:
					return
				case <-waiting.Done():
					return
				}
			}
		})
	}
	for _, r := range runs {
		r.sweep.deep.Store(request.Run != "")
	}
	for _, r := range s.withAncestors(runs) {
		r.sweep.wake()
		await(&r.sweep.ofFolder)
		await(&r.sweep.ofOrigins)
		await(&r.sweep.ofFiles)
	}
	looks.Wait()
	response := &api.SweepResponse{Stale: stale}
	if r, _ := s.resolve(request.Run); r != nil {
		for _, each := range s.withAncestors([]*run{r}) {
			response.Outboxes = append(response.Outboxes, &api.Outbox{Run: each.name, Folder: each.describe().Folder})
		}
	}
	return response, nil
}
