package judge

import (
	"iter"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/version"
)

// A large job's hosts each list a part of its chips. The ledger spells a chip out once, and later gives its number, or
// says that a launch has an earlier launch's chips but for a few. That is short only when nearly all parts are in, so
// the parts wait in memory for a moment.
//
// This is only an encoding. A launch has just the chips that some host listed, and no record is settled until the ledger
// has its part. So a failover or a lost part changes the size of the entries, and no answer.

const (
	// A launch's chips do not wait until the ledger has this many of them. That covers the hosts that report between checkpoints.
	promptChips = 8192
	// So few chips are spelled out even if they have numbers.
	maxSpelledOut = 64
	// An entry that mentions only so many chips is not worth delaying.
	shortEntryChips = 256
	// These keep an entry well below what etcd takes.
	maxChipsPerEntry   = 1 << 14
	maxNumbersPerEntry = 1 << 16
	// These bound memory. What does not fit comes again, because its record is not settled.
	maxHeldNewChips = 1 << 18
	maxHeldSenders  = 1 << 16
	// A launch is compared with so many others.
	maxBases = 4
)

// parts is what the hosts of one launch have listed, and the ledger may lack.
type parts struct {
	// heads are their launches without chips, for as long as they bring a new start or origin.
	heads []*pb.Launch
	// known are the chips that have numbers, and due those of them that may wait no longer.
	known, due chipSet
	// fresh are the other chips, each with its place in the order of arrival. The first freshDue places are due.
	fresh              map[ChipID]int
	arrivals, freshDue int
	// senders are the hosts whose records wait for these.
	senders map[string]bool
	// hasGrown is since the last Tick.
	hasGrown bool
}

// stopWaiting applies to the chips that are held now. Those that come later may wait again.
func (ps *parts) stopWaiting() {
	ps.due, ps.freshDue = ps.known, ps.arrivals
	clear(ps.senders)
}

func (ps *parts) isDue() bool {
	for _, place := range ps.fresh {
		if place < ps.freshDue {
			return true
		}
	}
	return len(ps.heads)+ps.due.size() > 0
}

// AllowDifferences says whether every node can read a pb.KnownChips. Until then, chips are spelled out and never wait.
func (j *Judge) AllowDifferences(allowed bool) { j.launches.mayNumber = allowed }

// Tick ends the wait of the parts to which none was added since the last call, and reports whether there are such.
// Call it about once a second, and then Propose.
func (j *Judge) Tick() (isDue bool) {
	for _, ps := range j.launches.held {
		if !ps.hasGrown {
			ps.stopWaiting()
			isDue = true
		}
		ps.hasGrown = false
	}
	return j.tickLists() || isDue
}

// hold keeps what is new in a host's launch, which may be nil. What does not fit comes again.
func (ls *launches) hold(l *pb.Launch, sender string) {
	if l == nil {
		return
	}
	for _, start := range earlierStarts(l) {
		ls.hold(start, sender)
	}
	known, fresh := ls.lacking(l)
	ps, isNewHead := ls.held[l.FirstAttempt], ls.isNewHead(l)
	if !isNewHead && len(known)+len(fresh) == 0 {
		return
	}
	heads, heldNew := 0, 0
	for _, other := range ls.held {
		heads, heldNew = heads+max(1, len(other.heads)), heldNew+len(other.fresh)
	}
	if (ps == nil || isNewHead && len(ps.heads) > 0) && heads >= maxHeldLaunches || len(fresh) > 0 && heldNew >= maxHeldNewChips {
		return
	}
	if ps == nil {
		ps = &parts{fresh: map[ChipID]int{}, senders: map[string]bool{}}
		ls.held[l.FirstAttempt] = ps
	}
	sameOrigins := func(other *pb.Launch) bool {
		return slices.EqualFunc(originsOf(l), originsOf(other), func(a, b *pb.Origin) bool { return proto.Equal(a, b) })
	}
	if isNewHead && !slices.ContainsFunc(ps.heads, sameOrigins) {
		head := proto.CloneOf(l)
		head.Chips, head.Earlier = nil, nil
		ps.heads = append(ps.heads, head)
	}
	if known = slices.DeleteFunc(known, ps.known.has); len(known) > 0 {
		ps.known, ps.hasGrown = ps.known.or(setOf(known)), true
	}
	for _, id := range fresh {
		if _, has := ps.fresh[id]; !has {
			ps.fresh[id], ps.arrivals, ps.hasGrown = ps.arrivals, ps.arrivals+1, true
		}
	}
	if ps.senders[sender] || len(ps.senders) >= maxHeldSenders { // A host that sends its part again has waited long enough.
		ps.stopWaiting()
	} else {
		ps.senders[sender] = true
	}
}

// lacking returns the chips of a list that the ledger does not have for its launch.
func (ls *launches) lacking(l *pb.Launch) (known []uint32, fresh []ChipID) {
	recorded := ls.chipsOf(l.FirstAttempt)
	for id, n := range ls.chips.numbersIn(l.Chips, true) {
		if n < 0 {
			fresh = append(fresh, id)
		} else if !recorded.has(uint32(n)) {
			known = append(slices.Grow(known, len(l.Chips)/chipIDBytes-len(known)), uint32(n))
		}
	}
	return known, fresh
}

// trim drops what the ledger has got since, and reports whether anything is left.
func (ls *launches) trim(first uint32, ps *parts) bool {
	numbered := map[bool][]uint32{}
	for id, place := range ps.fresh {
		if n, has := ls.chips.numbers[id]; has {
			isDue := place < ps.freshDue
			numbered[isDue] = append(numbered[isDue], n)
			delete(ps.fresh, id)
		}
	}
	ps.heads = slices.DeleteFunc(ps.heads, func(l *pb.Launch) bool { return !ls.isNewHead(l) })
	ps.due = ps.due.or(setOf(numbered[true])).without(ls.chipsOf(first))
	ps.known = ps.known.or(setOf(numbered[false])).or(ps.due).without(ls.chipsOf(first))
	return len(ps.heads)+len(ps.fresh)+ps.known.size() > 0
}

func (j *Judge) proposeLaunches(p *proposal) {
	ls := &j.launches
	maps.DeleteFunc(ls.held, func(first uint32, ps *parts) bool { return !ls.trim(first, ps) })
	for _, first := range slices.Sorted(maps.Keys(ls.held)) {
		l, known := ls.nextOf(first, ls.held[first])
		switch {
		case l == nil:
			continue
		case known != nil && len(p.entries) > 0: // Those could change the launch that it is compared with.
			return
		case known != nil && ls.rules < version.RulesOfLookBacks:
			p.add(&pb.Entry{Body: &pb.Entry_Rules{Rules: &pb.Rules{Number: version.RulesOfLookBacks}}})
		}
		if p.add(&pb.Entry{Body: &pb.Entry_Facts{Facts: j.facts}, Launch: l, KnownChips: known}); p.full() {
			return
		}
	}
}

// nextOf returns the next entry's account of a launch, or nil if all that is held of it may wait.
func (ls *launches) nextOf(first uint32, ps *parts) (*pb.Launch, *pb.KnownChips) {
	l, recorded := &pb.Launch{FirstAttempt: first}, ls.chipsOf(first)
	if len(ps.heads) > 0 {
		l = proto.CloneOf(ps.heads[0])
	}
	// In this order, a part's chips get neighbouring numbers.
	fresh := slices.SortedFunc(maps.Keys(ps.fresh), func(a, b ChipID) int { return ps.fresh[a] - ps.fresh[b] })
	withIDs := func(numbers chipSet, also []ChipID) *pb.Launch {
		for n := range numbers.all() {
			also = append(also, ls.chips.ids[n])
		}
		for _, id := range also[:min(len(also), maxChipsPerEntry)] {
			packed := id.Packed()
			l.Chips = append(l.Chips, packed[:]...)
		}
		return l
	}
	if !ls.mayNumber || ps.known.size() <= maxSpelledOut {
		return withIDs(ps.known, fresh), nil
	}
	bases, heard := ls.basesFor(first, ps.known.size()), recorded.or(ps.known)
	isNear := func(base *launch) bool { return base.chips.distance(heard) <= shortEntryChips }
	if ps.isDue() || recorded.size() < promptChips || slices.ContainsFunc(bases, isNear) {
		return withIDs(nil, fresh), encode(ps.known, recorded, bases)
	}
	// To wait would not shorten the new chips, and must not delay a doubt.
	accused := setOf(slices.Collect(ps.known.within(ls.accused)))
	if len(fresh) > shortEntryChips || accused != nil || slices.ContainsFunc(fresh, ls.isAccused) {
		return withIDs(accused, fresh), nil
	}
	return nil, nil
}

// basesFor returns the launches just before the one that begins with first, but not those that are too small to have
// half of so many chips, or much smaller than one that is taken.
func (ls *launches) basesFor(first uint32, chips int) (bases []*launch) {
	for i := min(ls.place(first), len(ls.all)-1); i >= 0 && len(bases) < maxBases; i-- {
		if l := ls.all[i]; l.first != first && 2*l.size > chips {
			bases, chips = append(bases, l), max(chips, l.size)
		}
	}
	return bases
}

// encode gives some chips in the shortest way, or the first of them if that is too long. It may repeat recorded ones.
func encode(chips, recorded chipSet, bases []*launch) *pb.KnownChips {
	var best *pb.KnownChips
	for _, base := range bases {
		rest := chips.without(base.chips)
		edges := edgesBetween(chips.without(rest), base.chips.without(chips).without(recorded))
		if len(edges)+rest.size() <= maxNumbersPerEntry {
			known := &pb.KnownChips{Numbers: gapsOf(rest.all()), FromLaunch: base.first, Edges: gapsOf(slices.Values(edges))}
			if best == nil || proto.Size(known) < proto.Size(best) {
				best = known
			}
		}
	}
	if best == nil || proto.Size(best) > chips.size() {
		if plain := (&pb.KnownChips{Numbers: gapsOf(chips.all())}); best == nil || chips.size() <= maxNumbersPerEntry && proto.Size(plain) < proto.Size(best) {
			return plain
		}
	}
	return best
}

// decode returns the chips that an entry gives by their numbers.
func (ls *launches) decode(known *pb.KnownChips) chipSet {
	return ls.chipsOf(known.FromLaunch).inRanges(numbersOf(known.Edges)).or(setOf(numbersOf(known.Numbers)))
}

// gapsOf gives the first maxNumbersPerEntry of some rising numbers as pb.KnownChips does.
func gapsOf(numbers iter.Seq[uint32]) (gaps []uint32) {
	next := uint32(0)
	for n := range numbers {
		if gaps, next = append(gaps, n-next), n+1; len(gaps) == maxNumbersPerEntry {
			break
		}
	}
	return gaps
}

func numbersOf(gaps []uint32) []uint32 {
	numbers, next := make([]uint32, len(gaps)), uint32(0)
	for i, gap := range gaps {
		numbers[i], next = next+gap, next+gap+1
	}
	return numbers
}
