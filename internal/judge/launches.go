package judge

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// A chip that is named in any run puts in doubt each launch that had it before its repair, and a lone suspect
// each later one that had its host before its repair. So a job's reports list its chips, and the ledger has them ahead of the
// certificate. One host's word is enough, since it errs on the safe side.

const (
	chipIDBytes = 16
	// maxLaunchChips bounds one launch, and twice that bounds all of a run's.
	maxLaunchChips   = 1 << 18
	maxHeldLaunches  = 256
	maxEarlierStarts = 128
	maxLaunchOrigins = 32
)

// ChipID is a chip as a pb.Launch lists it.
type ChipID struct{ Serial, Host uint64 }

// IDOf returns a chip's ID.
func IDOf(host, serial string) ChipID {
	s, h := sha256.Sum256([]byte(serial)), sha256.Sum256([]byte(host))
	return ChipID{binary.BigEndian.Uint64(s[:]), binary.BigEndian.Uint64(h[:])}
}

func compareSerials(a, b ChipID) int { return cmp.Compare(a.Serial, b.Serial) }

func compareIDs(a, b ChipID) int { return cmp.Or(compareSerials(a, b), cmp.Compare(a.Host, b.Host)) }

// FaultyAt returns a chip's name if any run has a verdict against it that was not repaired before a time, or else "".
type FaultyAt func(ChipID, time.Time) string

// launch is one start of the job, or the oldest ones taken together.
type launch struct {
	// The first attempt of the oldest start, and that of the newest.
	first, lastFirst uint32
	began            time.Time
	chips            []ChipID // sorted
	// faulty is the name of a faulty one among them, if there is any.
	faulty string
}

func (l *launch) has(id ChipID) bool {
	_, found := slices.BinarySearchFunc(l.chips, id, compareIDs)
	return found
}

func (l *launch) hasSerial(id ChipID) bool {
	_, found := slices.BinarySearchFunc(l.chips, id, compareSerials)
	return found
}

func (l *launch) add(ids []ChipID) {
	l.chips = append(l.chips, ids...)
	slices.SortFunc(l.chips, compareIDs)
	l.chips = slices.Compact(l.chips)
	l.chips = l.chips[:min(len(l.chips), maxLaunchChips)]
}

type launches struct {
	all      []*launch // by first attempt
	faultyAt FaultyAt
	// everInDoubt stays set, since a doubt ends if a node reads of the repair only after the verdict.
	everInDoubt bool
	// held are from records that the ledger does not have yet.
	held    []*pb.Launch
	origins []origin
}

func idsIn(l *pb.Launch) (ids []ChipID) {
	for id := range slices.Chunk(l.Chips, chipIDBytes) {
		ids = append(ids, ChipID{binary.BigEndian.Uint64(id), binary.BigEndian.Uint64(id[8:])})
	}
	return ids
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
	i = sort.Search(len(ls.all), func(i int) bool { return ls.all[i].lastFirst >= first })
	return i, i < len(ls.all) && ls.all[i].first <= first
}

// isNew reports whether a launch, which may be nil, would tell the ledger anything.
func (ls *launches) isNew(l *pb.Launch) bool {
	if l == nil {
		return false
	}
	i, found := ls.find(l.FirstAttempt)
	return !found || slices.ContainsFunc(originsOf(l), ls.isNewOrigin) || slices.ContainsFunc(earlierStarts(l), ls.isNew) ||
		len(ls.all[i].chips) < maxLaunchChips && slices.ContainsFunc(idsIn(l), func(id ChipID) bool { return !ls.all[i].has(id) })
}

// hold keeps a new launch. One that does not fit comes again, because its record is not settled.
func (ls *launches) hold(l *pb.Launch) {
	same := func(other *pb.Launch) bool {
		return other.FirstAttempt == l.FirstAttempt && bytes.Equal(other.Chips, l.Chips)
	}
	if l.GetEarlier() != nil {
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

func (j *Judge) proposeLaunches(p *proposal) {
	ls := &j.launches
	ls.held = slices.DeleteFunc(ls.held, func(l *pb.Launch) bool { return !ls.isNew(l) })
	for _, l := range ls.held {
		p.add(&pb.Entry{Body: &pb.Entry_Facts{Facts: j.facts}, Launch: l})
	}
}

// apply takes in an entry's launch.
func (ls *launches) apply(e *pb.Entry) {
	first, ids := e.Launch.FirstAttempt, idsIn(e.Launch)
	i, found := ls.find(first)
	if !found {
		began := e.Time.AsTime() // No later than this, whatever the host's clock said.
		if s := e.Launch.BeganS; s >= 0 && s < float64(began.UnixMicro())/1e6 {
			began = time.UnixMicro(int64(s * 1e6))
		}
		ls.all = slices.Insert(ls.all, i, &launch{first: first, lastFirst: first, began: began})
	}
	for _, o := range originsOf(e.Launch) {
		if ls.isNewOrigin(o) {
			ls.origins = append(ls.origins, origin{Origin: Essentials(o)})
		}
	}
	ls.all[i].add(ids)
	ls.look(ls.all[i], ids)
	total := 0
	for _, l := range ls.all {
		total += len(l.chips)
	}
	for len(ls.all) > maxSpans || total > 2*maxLaunchChips { // To join the oldest two only widens the doubt.
		oldest, next := ls.all[0], ls.all[1]
		total -= len(oldest.chips) + len(next.chips)
		oldest.add(next.chips)
		oldest.lastFirst, oldest.began = next.lastFirst, slices.MinFunc([]time.Time{oldest.began, next.began}, time.Time.Compare)
		ls.lookAgain(oldest)
		ls.all, total = slices.Delete(ls.all, 1, 2), total+len(oldest.chips)
	}
}

// look sees whether some of a launch's chips are faulty. It keeps the first name, so that all nodes give the same.
func (ls *launches) look(l *launch, ids []ChipID) {
	if ls.faultyAt == nil {
		return
	}
	for _, id := range ids {
		if name := ls.faultyAt(id, l.began); name != "" && (l.faulty == "" || name < l.faulty) {
			l.faulty, ls.everInDoubt = name, true
		}
	}
}

func (ls *launches) lookAgain(l *launch) {
	l.faulty = ""
	ls.look(l, l.chips)
}

// lastAttempt returns the last attempt that a launch may have had.
func (ls *launches) lastAttempt(i int) uint32 {
	if i+1 < len(ls.all) {
		return ls.all[i+1].first - 1
	}
	return math.MaxUint32
}

// inDoubt returns the steps of the launches that had a faulty chip.
func (ls *launches) inDoubt() (steps spans) {
	for i, l := range ls.all {
		if l.faulty != "" {
			steps = append(steps, namedSpan(l.faulty, l.first, ls.lastAttempt(i)))
		}
	}
	return steps
}

// Heed tells a new judge where to learn of all runs' verdicts. Call Reconsider whenever an answer changes.
func (j *Judge) Heed(faultyAt FaultyAt) { j.launches.faultyAt = faultyAt }

// Reconsider updates the checkpoints' Doubt after some chips were named or repaired.
func (j *Judge) Reconsider(ids []ChipID) {
	ls, changed := &j.launches, false
	for _, l := range ls.all {
		if before := l.faulty; slices.ContainsFunc(ids, l.hasSerial) {
			ls.lookAgain(l)
			changed = changed || l.faulty != before
		}
	}
	if changed {
		j.updateDoubts(point{})
	}
}
