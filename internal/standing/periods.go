package standing

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/replayaudit/replayaudit/internal/fact"
)

// Point is a step of an attempt.
type Point struct{ Attempt, Step uint32 }

func (p Point) compare(q Point) int {
	return cmp.Compare(uint64(p.Attempt)<<32|uint64(p.Step), uint64(q.Attempt)<<32|uint64(q.Step))
}

// Period is all steps of a run from one to another, in the order of attempts and then of steps. A Step of 0 is the
// state that an attempt began with, and math.MaxUint32 is its end.
type Period struct{ First, Last Point }

// interval is the steps that follow `after`, up to and with `through`.
type interval struct{ after, through uint32 }

var allSteps = interval{0, math.MaxUint32}

// stepsIn returns those of a period in one of its attempts.
func (p Period) stepsIn(attempt uint32) interval {
	steps := allSteps
	if p.First.Attempt == attempt {
		steps.after = max(p.First.Step, 1) - 1
	}
	if p.Last.Attempt == attempt {
		steps.through = p.Last.Step
	}
	return steps
}

// periods has a run's findings and clearances, arranged so that a segment need not look at them all.
type periods struct {
	// within has the findings about one attempt, and across the others. Each list is in the order of compareFindings.
	all, across []*Finding
	within      map[uint32][]*Finding
	// cleared has each chip's periods in order, and apart.
	cleared map[fact.Chip][]Period
}

func newPeriods(f Facts) periods {
	ps := periods{within: map[uint32][]*Finding{}, cleared: map[fact.Chip][]Period{}}
	for chip, all := range f.Cleared {
		var apart []Period
		for _, p := range slices.SortedFunc(slices.Values(all), func(a, b Period) int { return a.First.compare(b.First) }) {
			if n := len(apart) - 1; n < 0 || apart[n].Last.compare(p.First) < 0 {
				apart = append(apart, p)
			} else if apart[n].Last.compare(p.Last) < 0 {
				apart[n].Last = p.Last
			}
		}
		ps.cleared[chip] = apart
	}
	ps.all = slices.SortedFunc(slices.Values(f.Findings), compareFindings)
	for _, found := range ps.all {
		if attempt := found.During.First.Attempt; attempt == found.During.Last.Attempt {
			ps.within[attempt] = append(ps.within[attempt], found)
		} else {
			ps.across = append(ps.across, ps.trimmed(found))
		}
	}
	return ps
}

// trimmed leaves out a finding's first attempts, if its one chip is cleared in all of them. A long history with many
// namings would otherwise look up millions of pairs of a segment and an excused chip.
func (ps periods) trimmed(f *Finding) *Finding {
	if !f.isClearable() || len(f.Accused) > 1 {
		return f
	}
	rest := *f
	for _, p := range ps.cleared[f.Accused[0].ID] {
		if first := &rest.During.First; p.First.compare(*first) <= 0 && first.Attempt < p.Last.Attempt {
			*first = Point{Attempt: min(p.Last.Attempt, f.During.Last.Attempt)}
		}
	}
	return &rest
}

// compareFindings depends only on the findings' contents. It puts the weightiest of those that doubt steps first, but
// after all the others.
func compareFindings(a, b *Finding) int {
	rank := func(f *Finding) int {
		if f.doubtsSteps() {
			return -f.weight()
		}
		return math.MinInt
	}
	if order := cmp.Or(cmp.Compare(rank(a), rank(b)), a.During.First.compare(b.During.First), b.During.Last.compare(a.During.Last)); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Detail, b.Detail), slices.CompareFunc(a.Accused, b.Accused, func(a, b Chip) int {
		return cmp.Or(bytes.Compare(a.ID[:], b.ID[:]), cmp.Compare(a.Name, b.Name))
	}))
}

// doubtsSteps is false for a lasting finding, and for one that ends with what an attempt loaded.
func (f *Finding) doubtsSteps() bool { return f.Kind.isProvable() && f.During.Last.Step > 0 }

// isClearable is false for a dissent, which says that the steps were wrong, and not that a chip may have erred in them.
func (f *Finding) isClearable() bool {
	return f.doubtsSteps() && f.Kind != Dissent && len(f.Accused) > 0
}

// markSteps adds the findings' marks on a segment. Unless asked for each, it leaves out those that a worse one covers.
func (ps periods) markSteps(h *history, s *Segment, each bool) {
	lists := [][]*Finding{ps.within[s.Attempt], ps.across}
	if s.UnlistedFrom != nil {
		lists = [][]*Finding{ps.all}
	}
	for _, findings := range lists {
		for _, f := range findings {
			if f.During.First.Attempt > s.Attempt || f.During.Last.Attempt < s.Attempt && s.UnlistedFrom == nil {
				continue
			}
			before, whole := len(h.provable), interval{s.StartStep, math.MaxUint32}
			if ps.mark(h, s, f); !each && f.doubtsSteps() && len(h.provable) > before && h.provable[before].interval == whole {
				break
			}
		}
	}
}

// mark takes a finding whose period begins no later than the segment's attempt.
func (ps periods) mark(h *history, s *Segment, f *Finding) {
	first, last := f.During.First, f.During.Last
	steps, reachesStart := span{allSteps, mark{finding: f, at: Point{s.Attempt, s.StartStep}}}, true
	if !f.reachesUnlisted(s) {
		if last.Attempt < s.Attempt {
			return
		}
		steps.interval, reachesStart = f.During.stepsIn(s.Attempt), first.compare(steps.at) <= 0
	}
	switch steps.after = max(steps.after, s.StartStep); {
	case f.isClearable():
		for i := range f.Accused {
			steps.chip = &f.Accused[i]
			h.provable = ps.appendUncleared(h.provable, steps)
		}
	case f.Kind.isProvable() && last == Point{s.Attempt, 0}: // It is about what the segment loaded.
		h.inherited.provable = worse(h.inherited.provable, steps.mark)
	case f.Kind.isProvable():
		h.provable = append(h.provable, steps)
	case reachesStart: // It is about the state that the segment began with, which may be saved before any step.
		h.inherited.lasting = worse(h.inherited.lasting, steps.mark)
	default:
		h.lasting = append(h.lasting, steps)
	}
}

// appendUncleared appends the parts of a span in which its chip is not cleared.
func (ps periods) appendUncleared(spans []span, s span) []span {
	cleared, attempt := ps.cleared[s.chip.ID], s.at.Attempt
	for _, p := range cleared[sort.Search(len(cleared), func(i int) bool { return cleared[i].Last.Attempt >= attempt }):] {
		if p.First.Attempt > attempt {
			break
		}
		steps := p.stepsIn(attempt)
		if end := min(steps.after, s.through); s.after < end {
			spans = append(spans, span{interval{s.after, end}, s.mark})
		}
		s.after = max(s.after, steps.through)
	}
	if s.after < s.through {
		spans = append(spans, s)
	}
	return spans
}

// reachesUnlisted reports whether a period may hold steps that led to a segment, though the record does not list them.
// Wrong numbers are left out: a job goes back past those, and the judge marks each state that did not.
func (f *Finding) reachesUnlisted(s *Segment) bool {
	return s.UnlistedFrom != nil && f.Kind != Spoiled && f.Kind != Alarm && f.During.First.Attempt < s.Attempt &&
		s.UnlistedFrom.compare(f.During.Last) <= 0
}
