package judge

import (
	"cmp"
	"iter"
	"slices"
	"sync"
	"time"
)

// stint is a row of launches that all had a chip, given by an attempt that the first and the last began with.
type stint struct {
	first, last uint32
	// None of them began outside these times.
	earliest, latest time.Time
}

// stints caches those of the chips that have been asked about, which are the accused ones. So working out the doubts
// takes no longer after many launches.
type stints struct {
	// mu is for the judge's readers, which fill the cache side by side.
	mu     sync.Mutex
	of     map[uint32][]stint
	cached chipSet // the keys of that, and perhaps more
}

func (s *stint) include(began time.Time) {
	if began.Before(s.earliest) {
		s.earliest = began
	} else if began.After(s.latest) {
		s.latest = began
	}
}

// extended adds launch i to the stints that a chip had before it.
func (ls *launches) extended(all []stint, i int) []stint {
	l := ls.all[i]
	if n := len(all) - 1; n >= 0 && i > 0 && all[n].last >= ls.all[i-1].first {
		all[n].last = l.first
		all[n].include(l.began)
		return all
	}
	return append(all, stint{l.first, l.first, l.began, l.began})
}

func (ls *launches) stintsOf(chip uint32) []stint {
	cache := ls.stints
	cache.mu.Lock()
	defer cache.mu.Unlock()
	all, found := cache.of[chip]
	if !found {
		for i, l := range ls.all {
			if l.chips.has(chip) {
				all = ls.extended(all, i)
			}
		}
		cache.of[chip], cache.cached = all, cache.cached.or(setOf([]uint32{chip}))
	}
	return all
}

// give adds chips to launch i.
func (ls *launches) give(i int, chips chipSet) {
	l, cache := ls.all[i], ls.stints
	for chip := range chips.within(cache.cached) {
		if all, found := cache.of[chip]; !found || l.chips.has(chip) {
			continue
		} else if i == len(ls.all)-1 {
			cache.of[chip] = ls.extended(all, i)
		} else {
			delete(cache.of, chip)
		}
	}
	l.chips = l.chips.or(chips)
	l.size = l.chips.size()
}

// having yields each launch that had a chip.
func (ls *launches) having(id ChipID) iter.Seq[*launch] {
	return func(yield func(*launch) bool) {
		if chip, known := ls.chips.numbers[id]; known {
			for _, s := range ls.stintsOf(chip) {
				for i := ls.place(s.first); i < len(ls.all) && ls.all[i].first <= s.last; i++ {
					if !yield(ls.all[i]) {
						return
					}
				}
			}
		}
	}
}

// row is the launches from first to last, by their places, which all had a chip and of which the same is said.
type row[T comparable] struct {
	chip        ChipID
	first, last int
	said        T
}

// rowsOf returns what is said of a chip's launches, given when each began, and leaves out those of which that is zero.
// What is said of two times must hold in between, as when accusations end with their repairs.
func rowsOf[T comparable](ls *launches, chip uint32, say func(began time.Time) T) (rows []row[T]) {
	add := func(first, last int, said T) {
		var nothing T
		if n := len(rows) - 1; n >= 0 && rows[n].last+1 >= first && rows[n].said == said {
			rows[n].last = last
		} else if said != nothing {
			rows = append(rows, row[T]{ls.chips.ids[chip], first, last, said})
		}
	}
	for _, s := range ls.stintsOf(chip) {
		first, last := ls.place(s.first), ls.place(s.last)
		s.include(ls.all[first].began) // The oldest launch's time changes when it takes in the next.
		if said := say(s.earliest); s.latest.Equal(s.earliest) || said == say(s.latest) {
			add(first, last, said)
			continue
		}
		for i := first; i <= last; i++ {
			add(i, i, say(ls.all[i].began))
		}
	}
	return rows
}

// sortRows orders rows by their first launch, then by what is said, and then by chip, so that all nodes give the same reason.
func sortRows[T comparable](rows []row[T], compare func(a, b T) int) {
	slices.SortFunc(rows, func(a, b row[T]) int {
		if a.first != b.first {
			return a.first - b.first
		}
		return cmp.Or(compare(a.said, b.said), a.chip.compare(b.chip))
	})
}
