package judge

import (
	"maps"
	"math"
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// A lineage lists only its last 64 attempts. The judge joins the lists in the ledger into one tree, and every rule
// about what led to a state walks that, by way of a tracer.
//
// Workers report often enough that the lists overlap. If those reports are lost, the tree has a gap, and any earlier
// state of the same training may have led to what follows it, until the job sends them again from its folder.

// maxTracedAttempts bounds the tree. Past it, whatever a lineage does not list is a gap.
const maxTracedAttempts = 1 << 17

// descendant is a certificate or a lineage.
type descendant interface {
	GetAttempt() uint32
	GetStep() uint32
	GetAncestors() []*pb.Point
	GetFirstAttempt() uint32
}

// listed returns the last step of each attempt that a state lists, with its own.
func listed(c descendant) []point {
	points := make([]point, 0, len(c.GetAncestors())+1)
	for _, p := range c.GetAncestors() {
		points = append(points, pointOf(p))
	}
	return append(points, pointOf(c))
}

// isCutShort reports whether a state may have more ancestors than it lists.
func isCutShort(c descendant) bool {
	all := c.GetAncestors()
	return len(all) == maxAncestors && all[0].GetAttempt() > max(c.GetFirstAttempt(), 1)
}

// history is the tree of the attempts that the ledger's lineages list.
type history struct {
	attempts map[uint32]branch
	order    []uint32 // its keys, sorted
	// training is the first attempt of the newest training whose lineages are cut short.
	training uint32
	// looseEnds are the attempts at which a walk may find a gap.
	looseEnds map[uint32]bool
	// datedFrom is the first attempt with a case from workers that fill gaps, or 0. Those of earlier releases, whose
	// records have no times, left a gap whenever they repaired many steps.
	datedFrom uint32
	// changedFrom is the oldest attempt whose descendants the entry being applied tells more about, or nil.
	changedFrom *point
	// filledGap says that this entry has traced a loose end.
	filledGap bool
	memos     *memos
}

// branch is one attempt.
type branch struct {
	// from is the state that it went on from. That is zero at the start of training, and counts only if traced.
	from point
	// traced is never set again once lineages have differed on that state.
	traced, contradicted bool
	// reached is its last step that was reported, and untainted the last in a lineage that knew of no taint.
	reached, untainted uint32
}

func newHistory() *history {
	return &history{attempts: map[uint32]branch{}, looseEnds: map[uint32]bool{}}
}

// learn takes in a lineage from the ledger, with the grade that the workers gave it.
func (h *history) learn(c descendant, grade pb.Grade) {
	cut, from := isCutShort(c), point{}
	if cut && c.GetFirstAttempt() > h.training {
		h.training = c.GetFirstAttempt()
		h.change(point{})
	}
	for i, last := range listed(c) {
		old, known := h.attempts[last.attempt]
		b := old
		if i > 0 || !cut {
			b.contradicted = b.contradicted || b.traced && b.from != from || from.attempt >= last.attempt
			b.from, b.traced = from, !b.contradicted
		}
		if from, b.reached = last, max(b.reached, last.step); grade != pb.Grade_tainted {
			b.untainted = max(b.untainted, last.step)
		}
		if known && b == old || !known && h.isFull() {
			continue
		}
		if n, _ := slices.BinarySearch(h.order, last.attempt); !known {
			h.order = slices.Insert(h.order, n, last.attempt)
		}
		if h.attempts[last.attempt], h.looseEnds[last.attempt] = b, true; b.traced {
			delete(h.looseEnds, last.attempt)
			h.filledGap = h.filledGap || known && !old.traced
		}
		h.change(point{last.attempt, math.MaxUint32})
	}
}

func (h *history) change(from point) {
	if h.memos.forgetFrom(from.attempt); h.changedFrom == nil || from.compare(*h.changedFrom) < 0 {
		h.changedFrom = &from
	}
}

func (h *history) isFull() bool { return len(h.order) >= maxTracedAttempts }

// mayHaveGaps reports whether any lineage in the ledger may be impossible to trace.
func (h *history) mayHaveGaps() bool { return len(h.looseEnds) > 0 || h.isFull() }

// mayHave reports whether a step may have led to any lineage in the ledger.
func (h *history) mayHave(p point) bool {
	if b, known := h.attempts[p.attempt]; known {
		return p.step <= b.reached
	}
	return h.isFull() || h.mayHaveGaps() && p.attempt < h.order[len(h.order)-1]
}

// needs reports whether the tree lacks a part of the older half of a lineage's list. Later lineages may not list that.
func (h *history) needs(l *pb.Lineage) bool {
	older := len(l.Ancestors) + 2 - maxAncestors/2
	return older > 1 && !h.isFull() && slices.ContainsFunc(l.Ancestors[1:older], func(p *pb.Point) bool {
		b := h.attempts[p.GetAttempt()]
		return !b.traced && !b.contradicted
	})
}

// pack returns the tree as rows of numbers, which unpackHistory reads.
func (h *history) pack() (rows [][]uint32) {
	for _, attempt := range h.order[max(0, len(h.order)-maxPackedAttempts):] {
		b := h.attempts[attempt]
		row := []uint32{attempt, b.reached, b.untainted, b.from.attempt, b.from.step}
		if !b.traced {
			row = row[:3]
		}
		rows = append(rows, row)
	}
	return rows
}

func unpackHistory(rows [][]uint32) *history {
	h := newHistory()
	for _, row := range rows {
		var r [5]uint32
		whole := copy(r[:], row) == len(r)
		h.attempts[r[0]] = branch{from: point{r[3], r[4]}, traced: whole && r[3] < r[0], reached: r[1], untainted: r[2]}
	}
	h.order = slices.Sorted(maps.Keys(h.attempts))
	return h
}

// stretch is the steps that follow `after` in time, up to last.
type stretch struct {
	after, last point
	certainty   certainty
}

// certainty says how a stretch is related to a state.
type certainty int

const (
	// certain steps are of one attempt, and led to the state.
	certain certainty = iota
	// possible steps are of one attempt before a gap. They were reported, and may have led to the state.
	possible
	// unreported steps are those of the gap itself. The job may have applied any of them, or thrown them away.
	unreported
)

// has reports whether a step is among these. One attempt's stretch also stands for the state that it began from.
func (s stretch) has(p point) bool {
	return p.compare(s.last) <= 0 && (s.after.compare(p) < 0 || s.certainty != unreported && p.attempt == s.last.attempt)
}

// tracer answers one question about all that led to a state. It calls add for each stretch, oldest first. It remembers
// the answers about unlisted attempts, so that a pass over many states walks the tree only once. So it must not
// outlast a change to the judge, though its memo may.
type tracer[T any] struct {
	*history
	add func(earlier T, s stretch) T
	// atStart has the answer about the state that each attempt went on from.
	atStart map[uint32]T
	// guesses has, by a training's first attempt, the answer if any of its first n attempts may have led to a state.
	guesses map[uint32][]T
	// memo, if set, outlasts it.
	memo *memo[T]
}

func trace[T any](h *history, add func(earlier T, s stretch) T) *tracer[T] {
	return &tracer[T]{history: h, add: add}
}

// of returns the answer about a state.
func (t *tracer[T]) of(c descendant) T {
	answer, resumedAt := t.unlisted(c)
	for _, p := range c.GetAncestors() {
		answer, resumedAt = t.add(answer, stretch{after: point{p.GetAttempt(), resumedAt}, last: pointOf(p)}), p.GetStep()
	}
	return t.add(answer, stretch{after: point{c.GetAttempt(), resumedAt}, last: pointOf(c)})
}

// ofCertified is of, for a state that the tree has learned. If that has no gaps it agrees with the state's list,
// which then need not be walked.
func (t *tracer[T]) ofCertified(c descendant) T {
	if t.mayHaveGaps() {
		return t.of(c)
	}
	return t.add(t.before(c.GetAttempt(), c.GetFirstAttempt()), stretch{after: t.start(c.GetAttempt()), last: pointOf(c)})
}

// unlisted returns the answer about the attempts that a state no longer lists, and their last step if that is known.
func (t *tracer[T]) unlisted(c descendant) (answer T, lastStep uint32) {
	if !isCutShort(c) {
		return answer, 0
	}
	oldest := c.GetAncestors()[0].GetAttempt()
	return t.before(oldest, c.GetFirstAttempt()), t.start(oldest).step
}

// before returns the answer about the state that an attempt went on from, in training that began with another.
func (t *tracer[T]) before(attempt, training uint32) (answer T) {
	var path []uint32
	isGuess := false
	for {
		var known bool
		if answer, known = t.memo.get(attempt); known {
			break
		} else if answer, isGuess = t.atStart[attempt]; isGuess { // With a memo, only guesses are kept here.
			break
		}
		b := t.attempts[attempt]
		if isGuess = !b.traced; isGuess {
			answer = t.acrossGap(training, attempt)
		}
		if isGuess || b.from.attempt == 0 {
			break
		}
		path, attempt = append(path, attempt), b.from.attempt
	}
	if t.atStart == nil && (isGuess || t.memo == nil) {
		t.atStart = make(map[uint32]T, len(path))
	}
	for _, attempt := range slices.Backward(path) {
		from := t.attempts[attempt].from
		if answer = t.add(answer, stretch{after: t.start(from.attempt), last: from}); isGuess || t.memo == nil {
			t.atStart[attempt] = answer
		} else {
			t.memo.put(attempt, answer)
		}
	}
	return answer
}

// start returns the point after which an attempt's own steps begin, as far as that is known.
func (h *history) start(attempt uint32) point {
	if b := h.attempts[attempt]; b.traced {
		return point{attempt, b.from.step}
	}
	return point{attempt: attempt}
}

// acrossGap returns the answer about all that may have led to an attempt, in training that began with another.
func (t *tracer[T]) acrossGap(training, attempt uint32) T {
	since := uint32(0)
	if training == t.training { // Older trainings share one list, or each could cost a walk.
		since = training
	}
	first, _ := slices.BinarySearch(t.order, since)
	n, _ := slices.BinarySearch(t.order[first:], attempt)
	earlier, answers := t.order[first:first+n], t.guesses[since]
	if answers == nil {
		answers = make([]T, 1, n+1)
	}
	// gapBefore adds the gap between the first i of the earlier attempts and the next one.
	gapBefore := func(answer T, i int, next, training uint32) T {
		newest := point{attempt: training}
		if i > 0 {
			last := point{earlier[i-1], t.attempts[earlier[i-1]].reached}
			answer, newest = t.add(answer, stretch{t.start(last.attempt), last, possible}), later(newest, last)
		}
		return t.add(answer, stretch{newest, point{max(next, 1) - 1, math.MaxUint32}, unreported})
	}
	for i := len(answers) - 1; i < n; i++ {
		answer, b := answers[i], t.attempts[earlier[i]]
		if !b.traced {
			answer = gapBefore(answer, i, earlier[i], since)
		}
		// A job that restarts from a state which it knew to be tainted says so itself.
		answers = append(answers, t.add(answer, stretch{t.start(earlier[i]), point{earlier[i], b.untainted}, possible}))
	}
	if t.guesses == nil {
		t.guesses = map[uint32][]T{}
	}
	t.guesses[since] = answers
	return gapBefore(answers[n], n, attempt, training)
}

// lastSteps returns the last step of each attempt that is known to have led to a state.
func (h *history) lastSteps(c descendant) []point {
	return trace(h, func(points []point, s stretch) []point {
		if s.certainty != certain {
			return nil
		}
		return append(points, s.last)
	}).of(c)
}

// ancestry returns the steps that led to a state, oldest first, with one stretch for each attempt. Across a gap
// it also has those that are at least as certain as asked.
func (h *history) ancestry(c descendant, atLeast certainty) []stretch {
	all := trace(h, func(all []stretch, s stretch) []stretch {
		if s.certainty > atLeast {
			return all
		}
		return append(all, s)
	}).of(c)
	slices.SortStableFunc(all, func(a, b stretch) int { return a.last.compare(b.last) }) // A host may list them in any order.
	return all
}

// firstAmong traces the oldest of some steps that led to a state, or may have. steps has the first of each attempt.
// The answer is zero if there is none.
func (h *history) firstAmong(steps map[uint32]uint32, atLeast certainty) *tracer[point] {
	return trace(h, func(found point, s stretch) point {
		switch {
		case found != point{} || s.certainty > atLeast:
		case s.certainty == unreported:
			for attempt, step := range steps {
				if p := (point{attempt, step}); s.has(p) && (found == point{} || p.compare(found) < 0) {
					found = p
				}
			}
		default:
			if step, ok := steps[s.last.attempt]; ok && step <= s.last.step {
				found = point{s.last.attempt, step}
			}
		}
		return found
	})
}

// firstIfAny is firstAmong, but walks nothing if there are no steps.
func (h *history) firstIfAny(steps map[uint32]uint32, atLeast certainty) func(descendant) point {
	if len(steps) == 0 {
		return func(descendant) point { return point{} }
	}
	return h.firstAmong(steps, atLeast).of
}

// firstInGaps traces the oldest of some wrong steps that may have led to a state, even by way of unreported attempts.
func (h *history) firstInGaps(steps map[uint32]uint32) *tracer[point] {
	if h.datedFrom == 0 {
		return h.firstAmong(steps, possible)
	}
	add := h.firstAmong(steps, unreported).add
	return trace(h, func(found point, s stretch) point {
		if s.certainty == unreported {
			s.after = later(s.after, point{attempt: h.datedFrom})
		}
		return add(found, s)
	})
}
