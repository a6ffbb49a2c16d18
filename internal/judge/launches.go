package judge

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/standing"
)

// A chip that is named in any run puts in doubt each launch that had it before its repair. So a job's reports list its
// chips, and the ledger has them ahead of the certificate. One host's word is enough, since it errs on the safe side.
//
// A large job's hosts each list a part, and its launch is stored as a difference. It inherits the last launch's chips,
// so a part adds only those that joined. Once all parts are heard, an entry says which have left. If that never
// happens, the launch counts as having had too many chips, which only widens a doubt.

const (
	chipIDBytes      = len(fact.Chip{})
	maxHeldLaunches  = 256
	maxEarlierStarts = 128
	maxLaunchOrigins = 32
	maxLeftPerEntry  = 1 << 13
	// Readers wait while a proposal is applied, which takes up to a microsecond for each chip.
	maxLaunchProposalBytes = 64 << 10
	// Any further launch counts as part of its neighbour, which only widens a doubt.
	maxLaunches = 1 << 14
)

// launch is one start of the job. It lasts until the next one's first attempt.
type launch struct {
	first   uint32
	beganMs int64 // since 1970
	// number is its place in the stream, and so in rosters.
	number uint32
}

type launches struct {
	all     []launch // by first attempt
	rosters rosters
	origins []*pb.Origin
	// newest is the first attempt of the launch that came last. incomplete says that some of its chips may have left.
	newest     uint32
	incomplete bool

	// held are from records that the ledger does not have yet.
	held []*pb.Launch
	// heard has the chips that the hosts of launch heardOf have listed, of heardTotal.
	heard               map[fact.Chip]bool
	heardOf, heardTotal uint32
	mayStoreDifferences bool
	parts               parts
}

// parts are the lists of chips that the hosts of the newest launch have sent. Each comes from over a hundred hosts
// with every checkpoint, and comparing its bytes takes a hundredth of the time of looking up its chips.
type parts struct {
	of uint32
	// isRecorded says of each whether the ledger has all its chips.
	isRecorded map[string]bool
	chips      int
}

func (ps *parts) find(l *pb.Launch) (recorded, seen bool) {
	if l.FirstAttempt == ps.of {
		recorded, seen = ps.isRecorded[string(l.Chips)]
	}
	return recorded, seen
}

func validateLaunch(ev *pb.Evidence) error {
	l := ev.Launch
	if l != nil && (l.FirstAttempt == 0 || l.FirstAttempt > ev.GetReport().GetLineage().GetAttempt() || len(l.Chips)%chipIDBytes != 0) {
		return errors.New("a launch must list whole chips, and come with a report of one of its attempts")
	}
	if e := l.GetEarlier(); e != nil && !isEarlier(e, l) {
		return errors.New("an earlier launch must have an earlier attempt, and list only whole chips")
	}
	origins := originsOf(l)
	if len(origins) > maxLaunchOrigins {
		return errors.New("a launch has too many origins")
	}
	for _, o := range origins {
		if err := ValidateOrigin(o); err != nil {
			return err
		}
	}
	return nil
}

// originsOf returns all of a launch's origins. The first may be nil.
func originsOf(l *pb.Launch) []*pb.Origin {
	return append([]*pb.Origin{l.GetOrigin()}, l.GetFurtherOrigins()...)
}

func isEarlier(e, than *pb.Launch) bool {
	return 0 < e.FirstAttempt && e.FirstAttempt < than.FirstAttempt && len(e.Chips)%chipIDBytes == 0 && e.Earlier == nil && e.Origin == nil && e.FurtherOrigins == nil
}

// earlierStarts returns the starts that a launch tells of. If any is amiss they count as one, which only widens a doubt.
func earlierStarts(l *pb.Launch) []*pb.Launch {
	if l.Earlier == nil {
		return nil
	}
	starts := l.Earlier.Starts
	if len(starts) == 0 || len(starts) > maxEarlierStarts || slices.ContainsFunc(starts, func(e *pb.Launch) bool { return !isEarlier(e, l) }) {
		return []*pb.Launch{l.Earlier}
	}
	return starts
}

// find returns the place of the launch that began with an attempt, or where that would go.
func (ls *launches) find(first uint32) (i int, found bool) {
	i, found = slices.BinarySearchFunc(ls.all, first, func(l launch, first uint32) int { return cmp.Compare(l.first, first) })
	if !found && i > 0 && ls.isFull() {
		return i - 1, true
	}
	return i, found
}

func (ls *launches) isFull() bool { return len(ls.all) >= maxLaunches }

// joined returns up to limit of the chips of a part that the ledger does not have for its launch.
func (ls *launches) joined(l *pb.Launch, limit int) (packed []byte) {
	i, found := ls.find(l.FirstAttempt)
	if !found {
		return l.Chips
	}
	if recorded, _ := ls.parts.find(l); recorded {
		return nil
	}
	for chip := range slices.Chunk(l.Chips, chipIDBytes) {
		if !ls.rosters.mayHave(ls.all[i].number, fact.Chip(chip)) {
			if packed = append(packed, chip...); len(packed) == limit*chipIDBytes {
				break
			}
		}
	}
	return packed
}

// isNew reports whether a launch, which may be nil, would tell the ledger anything.
func (ls *launches) isNew(l *pb.Launch) bool {
	if l == nil {
		return false
	}
	_, found := ls.find(l.FirstAttempt)
	return !found || slices.ContainsFunc(originsOf(l), ls.isNewOrigin) || slices.ContainsFunc(earlierStarts(l), ls.isNew) || len(ls.joined(l, 1)) > 0
}

// take holds the launch of a report of a job with so many chips.
func (ls *launches) take(l *pb.Launch, jobsChips uint32) {
	if l == nil {
		return
	}
	total := l.TotalChips
	if total == 0 && l.Origin == nil { // With an origin it may list that run's chips too.
		total = jobsChips
	}
	_, found := ls.find(l.FirstAttempt)
	isPart := len(l.Chips)/chipIDBytes < int(total) && total <= maxStays
	if isPart && l.FirstAttempt > ls.heardOf && (!found || ls.incomplete && l.FirstAttempt == ls.newest) {
		ls.heard, ls.heardOf, ls.heardTotal = make(map[fact.Chip]bool, min(int(total), ls.rosters.stays)), l.FirstAttempt, 0
		ls.parts = parts{}
	}
	if isPart {
		ls.hear(l, total)
	}
	ls.hold(l)
}

// hear takes a part of a launch of so many chips.
func (ls *launches) hear(l *pb.Launch, total uint32) {
	if l.FirstAttempt > ls.parts.of || ls.parts.chips > maxStays {
		ls.parts = parts{of: l.FirstAttempt, isRecorded: map[string]bool{}}
	}
	recorded, seen := ls.parts.find(l)
	if l.FirstAttempt == ls.heardOf {
		ls.heardTotal = max(ls.heardTotal, total)
	}
	if l.FirstAttempt == ls.heardOf && ls.heard != nil && !seen {
		for chip := range slices.Chunk(l.Chips, chipIDBytes) {
			ls.heard[fact.Chip(chip)] = true
		}
		if len(ls.heard) > maxStays {
			ls.heard = nil
		}
	}
	if l.FirstAttempt == ls.parts.of && !recorded {
		if ls.parts.isRecorded[string(l.Chips)] = len(ls.joined(l, 1)) == 0; !seen {
			ls.parts.chips += len(l.Chips) / chipIDBytes
		}
	}
}

// hold keeps a new launch. One that does not fit comes again, because its record is not settled.
func (ls *launches) hold(l *pb.Launch) {
	same := func(other *pb.Launch) bool {
		return other.FirstAttempt == l.FirstAttempt && bytes.Equal(other.Chips, l.Chips)
	}
	if l.Earlier != nil {
		for _, start := range earlierStarts(l) {
			ls.hold(start)
		}
		l = proto.CloneOf(l)
		l.Earlier = nil
	}
	if ls.isNew(l) && len(ls.held) < maxHeldLaunches && !slices.ContainsFunc(ls.held, same) {
		ls.held = append(ls.held, l)
	}
}

// StoreDifferences says whether every node can read a launch that is stored as a difference.
func (j *Judge) StoreDifferences(may bool) { j.launches.mayStoreDifferences = may }

func (j *Judge) proposeLaunches(p *proposal) {
	ls := &j.launches
	add := func(l *pb.Launch, d *pb.LaunchDifference) {
		p.add(&pb.Entry{Body: &pb.Entry_Facts{Facts: j.facts}, Launch: l, Difference: d})
	}
	ls.held = slices.DeleteFunc(ls.held, func(l *pb.Launch) bool {
		isRecorded := !ls.isNew(l)
		if _, seen := ls.parts.find(l); seen && isRecorded {
			ls.parts.isRecorded[string(l.Chips)] = true
		}
		return isRecorded
	})
	mayInherit := ls.mayStoreDifferences && len(ls.all) > 0 && len(ls.all)+len(ls.held) < maxLaunches
	for _, l := range ls.held {
		if _, found := ls.find(l.FirstAttempt); !found && l.FirstAttempt == ls.heardOf && mayInherit {
			// Accused hosts have most likely left. If they were inherited, the first checkpoint would be in doubt until
			// the last part is heard.
			var accused []fact.Chip
			for _, a := range j.accusations() {
				if a.RepairedAt.IsZero() {
					for _, chip := range append(ls.rosters.reachedBy(a), ls.rosters.reachedBy(Accusation{Chips: a.Chips, Reach: wholeHost})...) {
						accused = append(accused, chip.ID)
					}
				}
			}
			left := packLeft(slices.Values(accused), func(chip fact.Chip) bool { return ls.rosters.stayIn(ls.rosters.newest(), chip) != nil })
			add(&pb.Launch{FirstAttempt: l.FirstAttempt, BeganS: l.BeganS}, &pb.LaunchDifference{Inherits: true, Left: left})
			return // What its parts add depends on this entry.
		}
		part := proto.CloneOf(l)
		part.Chips = ls.joined(l, maxStays)
		if add(part, nil); p.bytes >= maxLaunchProposalBytes || p.full() {
			return
		}
	}
	if len(ls.held) == 0 && !ls.isFull() && ls.incomplete && ls.heardOf == ls.newest && ls.heard != nil && len(ls.heard) >= int(ls.heardTotal) {
		left := packLeft(ls.rosters.inherited, func(chip fact.Chip) bool { return !ls.heard[chip] })
		add(&pb.Launch{FirstAttempt: ls.newest}, &pb.LaunchDifference{Left: left, Complete: len(left) < maxLeftPerEntry*chipIDBytes})
	}
}

// packLeft lists those of some chips that have left, as far as they fit in an entry.
func packLeft(chips iter.Seq[fact.Chip], hasLeft func(fact.Chip) bool) []byte {
	var left []string
	for chip := range chips {
		if hasLeft(chip) {
			left = append(left, string(chip[:]))
		}
	}
	slices.Sort(left)
	left = slices.Compact(left)
	return []byte(strings.Join(left[:min(len(left), maxLeftPerEntry)], ""))
}

// periods returns the attempts of some of the launches.
func (ls *launches) periods(wanted func(launch) bool) (all []standing.Period) {
	isOpen := false
	for _, l := range ls.all {
		if wanted(l) == isOpen {
			continue
		}
		if isOpen = !isOpen; isOpen {
			all = append(all, period(point{l.first, 0}, point{math.MaxUint32, math.MaxUint32}))
		} else {
			all[len(all)-1].Last.Attempt = l.first - 1
		}
	}
	return all
}

// periodsOn returns the attempts of the launches that had a chip, and began no later than its repair, if it has had one.
func (ls *launches) periodsOn(chip fact.Chip, repairedAt time.Time) (all []standing.Period) {
	untilMs := int64(math.MaxInt64)
	if !repairedAt.IsZero() {
		untilMs = repairedAt.UnixMilli()
	}
	for _, s := range ls.rosters.byHost[chip.Host()] {
		if last := ls.rosters.end(s); s.serial == chip.Serial() {
			all = append(all, ls.periods(func(l launch) bool { return s.first <= l.number && l.number <= last && l.beganMs <= untilMs })...)
		}
	}
	return all
}

// apply takes in an entry's launch.
func (ls *launches) apply(e *pb.Entry) {
	first := e.Launch.FirstAttempt
	i, found := ls.find(first)
	if !found {
		began := e.Time.AsTime() // No later than this, whatever the host's clock said.
		if s := e.Launch.BeganS; s >= 0 && s < float64(began.UnixMicro())/1e6 {
			began = time.UnixMicro(int64(s * 1e6))
		}
		if !ls.isFull() {
			ls.newest, ls.incomplete = first, e.Difference.GetInherits()
			ls.all = slices.Insert(ls.all, i, launch{first, began.UnixMilli(), ls.rosters.begin(ls.incomplete)})
		} else {
			ls.all[0].first, ls.all[0].beganMs = first, min(ls.all[0].beganMs, began.UnixMilli())
		}
	}
	for _, o := range originsOf(e.Launch) {
		if ls.isNewOrigin(o) {
			ls.origins = append(ls.origins, Essentials(o))
		}
	}
	for _, chip := range fact.Chips(e.Launch.Chips) {
		ls.rosters.join(ls.all[i].number, chip)
	}
	for _, chip := range fact.Chips(e.Difference.GetLeft()) {
		ls.rosters.leave(chip)
	}
	if len(e.Difference.GetLeft()) > 0 {
		ls.parts = parts{}
	}
	if ls.incomplete = ls.incomplete && !e.Difference.GetComplete(); !ls.incomplete && ls.heardOf == first {
		ls.heard = nil
	}
}
