package supervisor

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/lookback"
)

// inquiry is what the supervisor remembers about looking back. A new supervisor only tries again what this one gave up.
type inquiry struct {
	sync.Mutex
	// due says that the job's hosts must look back before it starts again.
	due bool
	// givenUp has the chips whose doubt replays could not end.
	givenUp map[string]surrender
	// spares is their look back, or nil. Only the main loop sets it.
	spares *sparesWork
}

// surrender holds until the job has reached a step. Unless it is hopeless the cause may pass, so each lasts twice as long as the last.
type surrender struct {
	why          error
	until, steps uint64
}

// sparesWork outlasts the job's restarts, which may come sooner than a replayer's first result.
type sparesWork struct {
	ctx  context.Context
	stop context.CancelFunc
	// hosts is nil until they are chosen. The inquiry's lock guards it.
	hosts []string
	// reason says why the job must stop, once done is closed.
	reason string
	done   chan struct{}
}

func (w *sparesWork) isDone() bool {
	select {
	case <-w.done:
		return true
	default:
		return false
	}
}

func (q *inquiry) setDue(due bool) (was bool) {
	q.Lock()
	defer q.Unlock()
	was, q.due = q.due, due
	return was
}

func (q *inquiry) giveUp(d *api.Doubtful, why error) {
	q.Lock()
	defer q.Unlock()
	left := &lookback.Unsettled{}
	errors.As(why, &left)
	for _, chip := range d.GetToReplay() {
		s := surrender{why: why, steps: min(max(2*q.givenUp[string(chip.Id)].steps, maxStepsUnanswered), math.MaxUint32)}
		if s.until = uint64(d.Newest.GetStep()) + s.steps; left.Hopeless {
			s.until = math.MaxUint64
		}
		q.givenUp[string(chip.Id)] = s
	}
}

func (q *inquiry) whyGivenUp(d *api.Doubtful) (why error) {
	q.Lock()
	defer q.Unlock()
	for _, chip := range d.GetToReplay() {
		if s := q.givenUp[string(chip.Id)]; uint64(d.Newest.GetStep()) < s.until {
			why = cmp.Or(why, s.why)
		}
	}
	return why
}

// stopSpares returns once none of their replayers is left.
func (q *inquiry) stopSpares() {
	if w := q.spares; w != nil {
		w.stop()
		<-w.done
		q.spares = nil
	}
}

// forgetEndedSpares reports whether their look back has ended by itself.
func (q *inquiry) forgetEndedSpares() (hasEnded bool) {
	if w := q.spares; w != nil && w.isDone() {
		hasEnded = w.ctx.Err() == nil
		q.stopSpares()
	}
	return hasEnded
}

// makeWayFor stops the spares, unless they can go on beside a start.
func (q *inquiry) makeWayFor(s start) {
	q.Lock()
	w, isTaken := q.spares, setOf(s.hosts)
	mayGoOn := w != nil && s.doubt != nil && w.ctx.Err() == nil && len(w.hosts) > 0 && !slices.ContainsFunc(w.hosts, func(host string) bool { return isTaken[host] })
	q.Unlock()
	if !mayGoOn {
		q.stopSpares()
	}
}
