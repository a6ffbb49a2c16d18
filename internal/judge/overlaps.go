package judge

import (
	"math/big"
	"slices"
	"sort"
)

// overlaps finds the first of some spans that overlaps a stretch of steps, without looking at each. Hosts
// choose how many spans and checkpoints there are, and every checkpoint has up to 65 stretches.
type overlaps struct {
	spans
	// afters rise and lasts fall. Bit i of begun[n] says that span i is among the first n of afters, and
	// likewise for unended and lasts.
	afters, lasts  []point
	begun, unended []big.Int
	both           big.Int
}

func overlapsOf(all spans) *overlaps {
	o := &overlaps{spans: all}
	o.afters, o.begun = prefixes(all, func(s span) point { return s.after }, 1)
	o.lasts, o.unended = prefixes(all, func(s span) point { return s.last }, -1)
	return o
}

// prefixes sorts the spans' points in a direction, and returns with them the set of the first n spans, for each n.
func prefixes(all spans, of func(span) point, direction int) (points []point, sets []big.Int) {
	order := make([]int, len(all))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return direction * of(all[a]).compare(of(all[b])) })
	sets = make([]big.Int, len(all)+1)
	for n, i := range order {
		points = append(points, of(all[i]))
		sets[n+1].SetBit(&sets[n], i, 1)
	}
	return points, sets
}

// first returns the first span that has any of the steps that follow `after`, up to last.
func (o *overlaps) first(after, last point) (span, bool) {
	begun := sort.Search(len(o.afters), func(i int) bool { return o.afters[i].compare(last) >= 0 })
	unended := sort.Search(len(o.lasts), func(i int) bool { return o.lasts[i].compare(after) <= 0 })
	if o.both.And(&o.begun[begun], &o.unended[unended]).Sign() == 0 {
		return span{}, false
	}
	return o.spans[o.both.TrailingZeroBits()], true
}
