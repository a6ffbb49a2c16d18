package judge

import (
	"slices"
	"sync"
)

// memo lets tracers of one question share their answers across changes to the judge, so that asking about a state
// takes no longer after many restarts. It has the answer about the state that an attempt went on from, which depends
// only on that attempt's branch and on earlier attempts. It has none that crosses a gap, since those are guesses.
type memo[T any] struct {
	// mu is for the judge's readers, which fill it side by side.
	mu      sync.Mutex
	atStart map[uint32]T
	order   []uint32 // its keys, sorted
}

// get takes a nil memo for an empty one.
func (m *memo[T]) get(attempt uint32) (answer T, known bool) {
	if m == nil {
		return answer, false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	answer, known = m.atStart[attempt]
	return answer, known
}

func (m *memo[T]) put(attempt uint32, answer T) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.atStart == nil {
		m.atStart = map[uint32]T{}
	}
	if n := len(m.order); n == 0 || m.order[n-1] < attempt {
		m.order = append(m.order, attempt)
	} else if i, known := slices.BinarySearch(m.order, attempt); !known {
		m.order = slices.Insert(m.order, i, attempt)
	}
	m.atStart[attempt] = answer
}

// forgetFrom must be called when anything changes that the question heeds of an attempt.
func (m *memo[T]) forgetFrom(attempt uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	i, _ := slices.BinarySearch(m.order, attempt)
	if i == 0 {
		clear(m.atStart)
	} else {
		for _, later := range m.order[i:] {
			delete(m.atStart, later)
		}
	}
	m.order = m.order[:i]
}

// memos are those of the questions that are asked for every report or entry.
type memos struct {
	spoiled memo[point]
	doubts  memo[Doubt]
	// proved has the attempts up to which doubts.proved has been told of a clean checkpoint's ancestry.
	proved memo[struct{}]
}

// forgetFrom is for a change of the tree. It does nothing for a tree without memos.
func (all *memos) forgetFrom(attempt uint32) {
	if all != nil {
		all.spoiled.forgetFrom(attempt)
		all.doubts.forgetFrom(attempt)
		all.proved.forgetFrom(attempt)
	}
}

// remembering has a tracer share a memo.
func (t *tracer[T]) remembering(m *memo[T]) *tracer[T] {
	t.memo = m
	return t
}
