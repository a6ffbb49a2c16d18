package server

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// shelf is storage with one number, and a latency.
type shelf struct {
	look[int64]
	value, latency, reads atomic.Int64
}

func (s *shelf) ask(t *testing.T) (seen int64, v *view, waited time.Duration) {
	time.Sleep(time.Microsecond)
	ctx, v := withView(t.Context(), newView())
	seen, _ = s.get(ctx, func() int64 {
		s.reads.Add(1)
		value := s.value.Load()
		select {
		case <-time.After(time.Duration(s.latency.Load())):
		case <-t.Context().Done():
		}
		return value
	})
	return seen, v, time.Since(v.began)
}

func TestAnAnswerSeesEachChangeOfQuickStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &shelf{}
		for i, latency := range []time.Duration{1, 1, 1, 200, 200, 1, 200} { // Two slow looks may have lacked a core.
			s.latency.Store(int64(latency * time.Millisecond))
			s.value.Store(int64(i))
			if seen, v, _ := s.ask(t); seen != int64(i) || v.isIncomplete() {
				t.Errorf("answer %d saw %d, and is stale: %v", i, seen, v.isIncomplete())
			}
		}
		s.latency.Store(int64(time.Millisecond))
		s.ask(t)
	})
}

func TestSlowStorageIsSweptAndNoAnswerWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &shelf{}
		s.latency.Store(int64(time.Second))
		if _, v, waited := s.ask(t); !v.awaits.Load() || waited > lookGrace {
			t.Errorf("the first answer took %v, and is stale: %v", waited, v.awaits.Load())
		}
		for i := range int64(20) {
			s.value.Store(i)
			time.Sleep(10 * time.Second)
			if seen, v, waited := s.ask(t); seen != i || v.isIncomplete() || waited > 0 {
				t.Errorf("answer %d saw %d after %v, and is stale: %v", i, seen, waited, v.isIncomplete())
			}
		}
		time.Sleep(2 * sweptFor)
		reads := s.reads.Load()
		if time.Sleep(time.Hour); s.reads.Load() > reads {
			t.Error("it is swept though nobody asks")
		}
		if _, v, waited := s.ask(t); !v.isIncomplete() || waited > 0 {
			t.Errorf("an answer from a look of an hour ago took %v, and is stale: %v", waited, v.isIncomplete())
		}
		s.mu.Lock()
		s.askedAt = time.Time{} // That ends the sweep.
		s.mu.Unlock()
	})
}

func TestStorageThatHangsIsReadOnceAndMakesAnswersStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &shelf{}
		s.value.Store(7)
		s.ask(t)
		s.latency.Store(int64(24 * time.Hour))
		s.ask(t)
		for range 10 {
			time.Sleep(hungAfter)
			if seen, v, waited := s.ask(t); seen != 7 || !v.lacks.Load() || v.awaits.Load() || waited > 0 || s.reads.Load() != 2 {
				t.Fatalf("it saw %d after %v and %d reads, and is stale: %v", seen, waited, s.reads.Load(), v.lacks.Load())
			}
		}
		s.mu.Lock()
		s.askedAt = time.Time{}
		s.mu.Unlock()
	})
}

func TestAnAnswerDoesNotWaitForEachOfManySlowLooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := &looks[int, bool]{}
		ask := func() *view {
			ctx, v := withView(t.Context(), newView())
			for key := range 100 {
				all.get(ctx, key, func() bool { time.Sleep(200 * time.Millisecond); return true })
			}
			return v
		}
		if v := ask(); !v.isIncomplete() || time.Since(v.began) > allLooksGrace+lookGrace {
			t.Errorf("the first answer took %v, and is stale: %v", time.Since(v.began), v.isIncomplete())
		}
		time.Sleep(time.Second)
		if v := ask(); v.isIncomplete() || time.Since(v.began) > 0 {
			t.Errorf("the next took %v, and is stale: %v", time.Since(v.began), v.isIncomplete())
		}
		time.Sleep(2 * sweptFor)
	})
}

// middling is storage that is too quick to be swept.
type middling struct{ FileSystem }

func (middling) Files(*checkpoint.Monitor) error { time.Sleep(10 * time.Millisecond); return nil }

func TestALongListOnStorageOfMiddlingSpeedIsSeenWithinOneAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, page := &files{storage: middling{}, monitors: map[string]*monitored{}}, []judge.Checkpoint{}
		for i := range maxPageSize {
			page = append(page, judge.Checkpoint{Certificate: &pb.Certificate{Id: fmt.Sprint(i), Grade: pb.Grade_clean}})
		}
		ctx, seen := withView(t.Context(), newView())
		f.beginLooks(ctx, page)
		for _, c := range page {
			_ = f.checkLocally(ctx, c)
		}
		if seen.isIncomplete() {
			t.Error("the answer is stale")
		}
	})
}
