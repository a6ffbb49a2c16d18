package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Storage may be slow, or hang. So every look at it runs in the background, and no answer depends on its ending:
//
//   - While storage is quick, an answer has a look begun, and gives that a moment. Once one is overdue, nobody waits for it.
//   - Storage that is slow is swept, and answers take what was last seen.
//   - An answer without a recent look says that it is stale.
//
// See journal/are-the-files-still-there.md.

const (
	// Storage is slow if its last three looks each took longer than quickLook. One alone may have lacked a core.
	quickLook = 50 * time.Millisecond
	// lookGrace leaves room for a quick look on a busy machine.
	lookGrace = 300 * time.Millisecond
	// allLooksGrace bounds an answer's waits together, since it may need a hundred things that nobody has looked at yet.
	allLooksGrace = 3 * lookGrace
	// hungAfter is when a node gives up on a look, and leaves it to a caller that reads the folders itself.
	hungAfter = 3 * time.Second
	// A sweep rests for restFactor times as long as a look takes, up to maxRest. It ends if nobody has asked for sweptFor.
	restFactor = 4
	maxRest    = 5 * time.Second
	sweptFor   = 5 * time.Minute
)

// view is what one answer has seen of one run's storage.
type view struct {
	began time.Time
	// patience is set for work in the background, which waits for so long for each look.
	patience time.Duration
	// leavesFiles has checkpoints count as unseen, so that the ledger's findings decide.
	leavesFiles bool
	// gaveUp says that it has waited in vain. awaits and lacks say that it misses a look: one that may soon end, or one that hangs.
	gaveUp, awaits, lacks atomic.Bool
	// isBlind says that the look which hangs is one that no caller can make up for.
	isBlind  atomic.Bool
	waitedNs atomic.Int64
}

type viewKey struct{}

func withView(ctx context.Context, v *view) (context.Context, *view) {
	return context.WithValue(ctx, viewKey{}, v), v
}

func newView() *view { return &view{began: time.Now()} }

// viewIn returns a new view if ctx has none.
func viewIn(ctx context.Context) *view {
	if v, ok := ctx.Value(viewKey{}).(*view); ok {
		return v
	}
	return newView()
}

// ofAnotherRun returns a view for the same answer. One run's storage must not cost another its looks.
func (v *view) ofAnotherRun() *view { return &view{began: v.began, patience: v.patience} }

// restsOn makes v as incomplete as another.
func (v *view) restsOn(other *view) {
	v.awaits.CompareAndSwap(false, other.awaits.Load())
	v.lacks.CompareAndSwap(false, other.lacks.Load())
	v.isBlind.CompareAndSwap(false, other.isBlind.Load())
}

func (v *view) isIncomplete() bool { return v.awaits.Load() || v.lacks.Load() }

// look reads one thing in storage again and again, one read at a time.
type look[T any] struct {
	// spared lets answers share a look even while it is quick, since it takes a call for each file.
	spared bool

	mu   sync.Mutex
	read func() T
	// last is from the newest read that has ended, which began at asOf. Any answer may use it until goodUntil.
	last            T
	asOf, goodUntil time.Time
	took            [3]time.Duration
	// ended is closed when the read that began at since has ended. It is nil if none is under way.
	ended          chan struct{}
	since, askedAt time.Time
	sweep          *time.Timer
}

// get returns what read gives. If that is not recent, it is what was last seen, or zero, and ctx's view takes note.
func (l *look[T]) get(ctx context.Context, read func() T) (seen T, isRecent bool) {
	v := viewIn(ctx)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.read, l.askedAt = read, time.Now()
	for mayWait := true; l.asOf.IsZero() || l.asOf.Before(v.began) && !time.Now().Before(l.goodUntil); {
		if l.ended == nil {
			l.start()
		}
		wait := time.Until(l.since.Add(max(lookGrace, v.patience)))
		if !mayWait || wait <= 0 || v.patience == 0 && (l.isSlow() || v.gaveUp.Load()) {
			if time.Since(l.since) < hungAfter {
				v.awaits.Store(true)
			} else {
				v.lacks.Store(true)
			}
			return l.last, false
		}
		ended, waiting := l.ended, time.Now()
		l.mu.Unlock()
		select {
		case <-ended:
		case <-time.After(wait):
			v.gaveUp.Store(true)
			mayWait = false
		case <-ctx.Done():
			mayWait = false
		}
		if v.waitedNs.Add(int64(time.Since(waiting))) > int64(allLooksGrace) {
			v.gaveUp.Store(true)
		}
		l.mu.Lock()
	}
	return l.last, true
}

func (l *look[T]) isSlow() bool { return slices.Min(l.took[:]) > quickLook }

// start needs the lock.
func (l *look[T]) start() {
	if l.ended, l.since = make(chan struct{}), time.Now(); l.sweep != nil {
		l.sweep.Stop()
	}
	go func(read func() T) {
		seen := read()
		l.mu.Lock()
		defer l.mu.Unlock()
		close(l.ended)
		now := time.Now()
		l.last, l.asOf, l.ended, l.goodUntil = seen, l.since, nil, time.Time{}
		l.took = [...]time.Duration{now.Sub(l.since), l.took[0], l.took[1]}
		usual := slices.Min(l.took[:])
		rest := min(restFactor*usual, maxRest)
		if l.isSlow() || l.spared { // That is until the sweep's next look is long overdue.
			l.goodUntil = now.Add(2 * (rest + usual))
		}
		if l.took[0] > quickLook && now.Sub(l.askedAt) < sweptFor {
			// Timers that are due at once crash Go's race detector under synctest, if several are made together.
			l.sweep = time.AfterFunc(max(rest, time.Millisecond), l.again)
		}
	}(l.read)
}

func (l *look[T]) again() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended == nil {
		l.start()
	}
}

// hasTaken reports whether a read has been under way for so long.
func (l *look[T]) hasTaken(long time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ended != nil && time.Since(l.since) > long
}

// isIdle is false while a read hangs, so that no second one piles up behind it.
func (l *look[T]) isIdle(since time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ended == nil && time.Since(l.askedAt) > since
}

// looks has a look for each key that was asked about of late.
type looks[K comparable, T any] struct {
	mu       sync.Mutex
	byKey    map[K]*look[T]
	prunedAt time.Time
}

// get is like that of a look. read must depend only on the key.
func (all *looks[K, T]) get(ctx context.Context, key K, read func() T) T {
	all.mu.Lock()
	if time.Since(all.prunedAt) > sweptFor {
		kept := map[K]*look[T]{}
		for key, l := range all.byKey {
			if !l.isIdle(sweptFor) {
				kept[key] = l
			}
		}
		all.byKey, all.prunedAt = kept, time.Now()
	}
	if all.byKey[key] == nil {
		all.byKey[key] = &look[T]{}
	}
	l := all.byKey[key]
	all.mu.Unlock()
	seen, _ := l.get(ctx, read)
	return seen
}
