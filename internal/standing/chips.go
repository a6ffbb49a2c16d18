package standing

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/pb/factpb"
)

// A step that is not proved may hold an error that no check saw. So an accused chip puts in doubt each segment that
// had it before its repair, but for the steps that were replayed.
//
// No segment's list of chips is ever built: 3,000 lists of 131,072 chips would take 6 GiB. The index has only each
// chip's moves. A query follows those of the accused chips along the chain of rosters, with one bit for each.

// move is a chip joining or leaving in a roster.
type move struct {
	serial fact.Half
	roster uint32 // an index of moves.rosters, which spares the collector millions of pointers
	joined bool
}

type moves struct {
	rosters []*node
	byHost  map[fact.Half][]move
	// hostsOf has the hosts on which each serial has been.
	hostsOf map[fact.Half][]fact.Half
}

func newMoves() moves {
	return moves{byHost: map[fact.Half][]move{}, hostsOf: map[fact.Half][]fact.Half{}}
}

func (ms *moves) add(n *node, r *factpb.Roster) {
	index := uint32(len(ms.rosters))
	ms.rosters = append(ms.rosters, n)
	for _, chip := range fact.Chips(r.Joined) {
		ms.byHost[chip.Host()] = append(ms.byHost[chip.Host()], move{chip.Serial(), index, true})
		if hosts := ms.hostsOf[chip.Serial()]; !slices.Contains(hosts, chip.Host()) {
			ms.hostsOf[chip.Serial()] = append(hosts, chip.Host())
		}
	}
	for _, chip := range fact.Chips(r.Left) {
		ms.byHost[chip.Host()] = append(ms.byHost[chip.Host()], move{chip.Serial(), index, false})
	}
}

// reachedBy returns the chips of any roster that count as a finding's accused.
func (ms *moves) reachedBy(f *finding) []fact.Chip {
	chips := slices.Clone(f.chips)
	add := func(serial, host fact.Half) {
		if chip := fact.ChipFrom(serial, host); !slices.Contains(chips, chip) {
			chips = append(chips, chip)
		}
	}
	for i, chip := range f.chips {
		switch {
		case f.Reach == factpb.Finding_host:
			for _, m := range ms.byHost[chip.Host()] {
				add(m.serial, chip.Host())
			}
		case f.Reach == factpb.Finding_serial && f.Accused[i].Serial != "":
			for _, host := range ms.hostsOf[chip.Serial()] {
				add(chip.Serial(), host)
			}
		}
	}
	slices.SortFunc(chips, func(a, b fact.Chip) int { return bytes.Compare(a[:], b[:]) })
	return chips
}

// charge is a finding against one chip.
type charge struct {
	*finding
	chip fact.Chip
	// excused is the one of its excuses that reaches furthest. It is kept here, since a long history with many
	// namings asks for it millions of times.
	excused earlierSegments
}

// charges tells which accused chips each roster has.
type charges struct {
	all []charge
	// changes has, by roster, the charges whose chips join or leave there.
	changes map[*node][]change
	// present has a bit for each charge. It is nil for a roster whose chain is broken.
	present map[*node][]uint64
}

type change struct {
	charge uint32
	joined bool
}

func (ix *Index) findCharges() *charges {
	cs := &charges{changes: map[*node][]change{}, present: map[*node][]uint64{}}
	for _, f := range ix.accusations {
		if f.isOver() || f.Reach == factpb.Finding_none {
			continue
		}
		for _, chip := range ix.moves.reachedBy(f) {
			serial := chip.Serial()
			for _, m := range ix.moves.byHost[chip.Host()] {
				if m.serial == serial {
					roster := ix.moves.rosters[m.roster]
					cs.changes[roster] = append(cs.changes[roster], change{uint32(len(cs.all)), m.joined})
				}
			}
			cs.all = append(cs.all, charge{f, chip, f.furthestExcuse(chip)})
		}
	}
	return cs
}

// in returns nil if the roster, or one that it builds on, is missing.
func (cs *charges) in(roster *node) []uint64 {
	present, done := cs.present[roster]
	if done || roster == nil || !roster.isRoster {
		return present
	}
	if roster.base == nil {
		present = make([]uint64, len(cs.all)/64+1)
	} else {
		present = cs.in(roster.base)
	}
	if changes := cs.changes[roster]; present != nil && len(changes) > 0 {
		present = slices.Clone(present)
		for _, c := range changes {
			word, bit := &present[c.charge/64], uint64(1)<<(c.charge%64)
			if *word &^= bit; c.joined {
				*word |= bit
			}
		}
	}
	cs.present[roster] = present
	return present
}

// stepsOfAccused returns the steps of a segment that are in doubt for the chips on its roster.
func (e *evaluation) stepsOfAccused(s *node) (spans []span) {
	if e.charges == nil {
		e.charges = e.findCharges()
	}
	present := e.charges.in(s.roster)
	if present == nil {
		return []span{allSteps(mark{level: Unknown, problem: "the chips that worked on it are not all known, so one may be faulty", at: s})}
	}
	// Each chip is in doubt from its last cleared step on. Only the longest of those tails is kept.
	tail, place := span{after: math.MaxUint32}, placeOf(s)
	for i, word := range present {
		for ; word != 0; word &= word - 1 {
			c := &e.charges.all[i*64+bits.TrailingZeros64(word)]
			if c.excused.include(place) || c.Kind == factpb.Finding_suspicion && c.run != s.run || c.isRepairedBefore(s) {
				continue
			}
			steps := span{c.excusedIn(s, c.chip), math.MaxUint32, mark{level: Doubtful, finding: c.finding, at: s}}
			if spans, steps = steps.without(s.cleared[c.chip], spans); steps.after < tail.after {
				tail = steps
			}
			if tail.after == s.segment.StartStep {
				return []span{tail} // No other chip can add to that.
			}
		}
	}
	return append(spans, tail)
}

// unclearedOfAccused returns what is left of some steps that a finding lists. A dissent says that the steps were
// wrong, and not that a chip may have erred in them, so no clearance answers it.
func unclearedOfAccused(steps span) (spans []span) {
	f, s := steps.finding, steps.at
	if f.Kind == factpb.Finding_dissent || len(f.chips) == 0 {
		return []span{steps}
	}
	for _, chip := range f.chips {
		left := steps
		left.after = max(left.after, f.excusedIn(s, chip))
		spans, left = left.without(s.cleared[chip], spans)
		spans = append(spans, left)
	}
	return spans
}

func (f *finding) isRepairedBefore(s *node) bool {
	for _, r := range f.answers.repairs {
		if r.UnixMs < s.segment.BeganUnixMs && !slices.ContainsFunc(r.BegunBefore, func(id []byte) bool { return fact.ID(id) == s.id }) {
			return true
		}
	}
	return false
}

// interval is the steps that follow `after`, up to and with `through`.
type interval struct{ after, through uint32 }

// excuse is a chip's steps up to one in a segment.
type excuse struct {
	chip    fact.Chip
	segment *node
	step    uint32
}

func (ix *Index) addClearance(c *factpb.Clearance) {
	chip := fact.ChipOf(c.Chip.Host, c.Chip.Serial)
	for _, steps := range c.Steps {
		s := ix.node(steps.Segment)
		if s.cleared == nil {
			s.cleared = map[fact.Chip][]interval{}
		}
		all := s.cleared[chip]
		i, _ := slices.BinarySearchFunc(all, steps.After, func(other interval, after uint32) int { return cmp.Compare(other.after, after) })
		s.cleared[chip] = slices.Insert(all, i, interval{steps.After, steps.Through})
	}
	for _, name := range c.ExcusedCases {
		a := entry(ix.cases, name)
		a.excuses = append(a.excuses, excuse{chip, ix.node(c.ExcusedThrough.Segment), c.ExcusedThrough.Step})
	}
}

// place is where a segment lies in its run.
type place struct {
	run         *run
	attempt     uint32
	beganUnixMs uint64
}

func placeOf(s *node) place { return place{s.run, s.segment.GetAttempt(), s.segment.GetBeganUnixMs()} }

// earlierSegments are those before a place, both by their attempts and by their times, since a restored folder may
// use a number again, and a clock may be wrong.
type earlierSegments place

func (end earlierSegments) include(p place) bool {
	return p.attempt < end.attempt && p.beganUnixMs <= end.beganUnixMs && p.run == end.run
}

func (f *finding) furthestExcuse(chip fact.Chip) (furthest earlierSegments) {
	for _, x := range f.answers.excuses {
		if end := placeOf(x.segment); x.chip == chip && end.attempt > furthest.attempt {
			furthest = earlierSegments(end)
		}
	}
	return furthest
}

// excusedIn returns a chip's last step in a segment that is excused for a finding.
func (f *finding) excusedIn(s *node, chip fact.Chip) (last uint32) {
	for _, x := range f.answers.excuses {
		switch {
		case x.chip != chip:
		case x.segment == s:
			last = max(last, x.step)
		case earlierSegments(placeOf(x.segment)).include(placeOf(s)):
			return math.MaxUint32
		}
	}
	return last
}

// without takes some intervals, sorted by their starts, out of a span. It appends the gaps between them to gaps, and
// returns what follows the last, which may be empty.
func (s span) without(covered []interval, gaps []span) (_ []span, tail span) {
	s.after = max(s.after, s.at.segment.StartStep)
	for _, c := range covered {
		if end := min(c.after, s.through); s.after < end {
			gaps = append(gaps, span{s.after, end, s.mark})
		}
		s.after = max(s.after, c.through)
	}
	return gaps, s
}
