package judge

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// Who took part in an attempt is reported, and never inferred. An attempt is heard once the ledger has the whole list of
// its launch's chips, and either the launch began with it, or a certificate of it or of a later attempt names that launch.
//
// A start's evidence may be lost, and a later one can go on from its checkpoints. Any chip may have done the steps of an
// unheard attempt, so they count as the work of every chip that another run accuses. This run's own accusations need no
// launch: its folder knows when a chip joined. They leave out the heard attempts in which the chip was away.

const (
	// chipsPerPart is the longest list that earlier releases, which gave no count, sent whole.
	chipsPerPart = 1024
	// ticksForAList is how long a certificate waits for the rest of its launch's list.
	ticksForAList = 10
)

// AnyAccusedAt returns the name of a chip that another run accuses, and that was not repaired before a time, or else "".
type AnyAccusedAt func(time.Time) string

type unheardStarts struct {
	anyAccusedAt AnyAccusedAt
	// reach has, by a launch's first attempt, its last one that has a certificate.
	reach map[uint32]uint32
	// skipped has, likewise, the first and last of each row of numbers that it passed over. Another job may have had those.
	skipped map[uint32][][2]uint32
	// given is the attempt that stands for the checkpoint which the run began from, or 0. No chip took part in it.
	given uint32
	// unattributed are the attempts that earlier releases certified, in order. Each is taken for the last launch's.
	unattributed []uint32
	// proved has the attempt of the clean state that a launch began from, by the launch's first attempt.
	proved map[uint32]uint32
	// waited counts, by launch, the ticks for which its certificates have waited. Only the leader has it.
	waited map[uint32]int
	// everAccused stays set, so that a doubt can end.
	everAccused bool
}

// HeedAnyAccused tells a new judge where to learn of other runs' accusations. Call ReconsiderUnheardStarts whenever an answer changes.
func (j *Judge) HeedAnyAccused(anyAccusedAt AnyAccusedAt) {
	j.doubts.unheardStarts.anyAccusedAt = anyAccusedAt
}

func newUnheardStarts() unheardStarts {
	return unheardStarts{reach: map[uint32]uint32{}, skipped: map[uint32][][2]uint32{}, proved: map[uint32]uint32{}, waited: map[uint32]int{}}
}

// apply takes in any entry. It returns the first attempt of which a certificate tells more, if it does.
func (u *unheardStarts) apply(e *pb.Entry, ls *launches) (from uint32, isNews bool) {
	if l := e.GetLaunch(); l.GetProvedAttempt() > 0 {
		u.proved[l.FirstAttempt] = l.ProvedAttempt
	}
	c := e.GetCertificate()
	if c == nil {
		return 0, false
	}
	from = ls.firstOfLaunchWith(c.Attempt)
	if first := c.GetLaunch(); first > 0 && u.reach[first] < c.Attempt {
		for i, all := 1, listed(c); i < len(all); i++ {
			if before := all[i-1].attempt; before >= max(first, u.reach[first]) && all[i].attempt > before+1 {
				u.skipped[first] = append(u.skipped[first], [2]uint32{before + 1, all[i].attempt - 1})
			}
		}
		u.reach[first], from, isNews = c.Attempt, min(from, first), true
	} else if i, known := slices.BinarySearch(u.unattributed, c.Attempt); c.Launch == nil && !known {
		u.unattributed, isNews = slices.Insert(u.unattributed, i, c.Attempt), true
	}
	// A later start that certifies a checkpoint again gives its own size.
	if i, found := ls.find(cmp.Or(c.GetLaunch(), from)); found && isNews && ls.all[i].count == 0 && c.Chips > chipsPerPart && !checkpoint.IsMoved(c.Path) {
		ls.all[i].count = int(c.Chips)
	}
	if first := listed(c)[0].attempt; (c.Given || c.TakenAsGiven && !isCutShort(c)) && c.Earned != pb.Grade_tainted && u.given == 0 {
		u.given, from, isNews = first, 0, true
	}
	return from, isNews
}

// mayDoubt reports whether there are, or have been, accusations that such steps would answer for.
func (u *unheardStarts) mayDoubt() bool {
	u.everAccused = u.everAccused || u.anyAccusedAt != nil && u.anyAccusedAt(time.Time{}) != ""
	return u.everAccused
}

// ReconsiderUnheardStarts updates the checkpoints' Doubt after a chip was named, suspected, cleared or repaired.
func (j *Judge) ReconsiderUnheardStarts() { j.updateDoubts(point{}) }

// heardThrough yields each launch's place, and the last attempt that is heard as that launch's. That is before its first
// if none is.
func (j *Judge) heardThrough(yield func(int, uint32) bool) {
	u, ls := &j.doubts.unheardStarts, &j.launches
	overlapped := uint32(0) // A job that hung may wake beside its successor, and their attempts then mingle.
	for i, l := range ls.all {
		heard, last := max(l.lastFirst, u.reach[l.lastFirst]), ls.lastAttempt(i)
		isCertified := u.reach[l.lastFirst] > 0
		if n := sort.Search(len(u.unattributed), func(n int) bool { return u.unattributed[n] > last }); n > 0 && u.unattributed[n-1] >= l.first {
			heard, isCertified = max(heard, u.unattributed[n-1]), true
		}
		if overlapped > l.lastFirst {
			heard = l.lastFirst
		}
		// Until a checkpoint, only a few hosts of a running job report.
		if l.size < l.count && (isCertified || i+1 < len(ls.all)) {
			heard = l.first - 1
		}
		if overlapped = max(overlapped, u.reach[l.lastFirst]); !yield(i, min(heard, last)) {
			return
		}
	}
}

// stepsWithoutLaunch returns the unheard attempts, if an accused chip may have been in them.
func (j *Judge) stepsWithoutLaunch() (steps spans) {
	u, ls := &j.doubts.unheardStarts, &j.launches
	if u.anyAccusedAt == nil {
		return nil
	}
	gap := func(heard, last uint32, notBefore time.Time) {
		if heard = max(heard, u.proved[last+1]); heard >= last {
			return
		}
		name := u.anyAccusedAt(notBefore)
		add := func(first, last uint32) {
			if s := namedSpan("", first, last); name != "" && first <= last {
				s.reason = "the service never heard which chips worked on it, and " + name + " has been accused"
				steps = append(steps, s)
			}
		}
		if heard < u.given && u.given <= last {
			add(heard+1, u.given-1)
			heard = u.given
		}
		add(heard+1, last)
	}
	first, inherited := uint32(math.MaxUint32), uint32(0)
	if len(ls.all) > 0 {
		first = ls.all[0].first
	}
	for _, o := range ls.origins { // That run answers for those.
		if o.At.Attempt <= first {
			inherited = max(inherited, o.At.Attempt)
		}
	}
	gap(inherited, first-1, time.Time{})
	// An unheard start came no earlier than the launch before it, or than one which lasted beyond that.
	var began time.Time
	reach := uint32(0)
	for i, heard := range j.heardThrough {
		l := ls.all[i]
		if reach < l.first {
			began = l.began
		}
		reach = max(reach, u.reach[l.lastFirst])
		for _, row := range u.skipped[l.lastFirst] {
			gap(row[0]-1, min(row[1], heard), began)
		}
		gap(heard, ls.lastAttempt(i), began)
	}
	return steps
}

// absences returns, for each chip that this run accuses, the heard attempts that it sat out between joining and its
// accusation. An attempt that had its serial or its host is not among them.
func (j *Judge) absences() cleared {
	ls, away, accusedIn := &j.launches, cleared{}, map[ChipID]uint32{}
	for _, v := range j.verdicts {
		id := IDOf(v.Host, v.Serial)
		accusedIn[id] = max(accusedIn[id], v.Attempt)
	}
	for chip, attempt := range j.doubts.suspected {
		id := IDOf(chip.host, chip.serial)
		accusedIn[id] = max(accusedIn[id], attempt)
	}
	var heard []uint32
	for id, attempt := range accusedIn {
		chip, known := ls.chips.numbers[id]
		if !known {
			continue
		}
		alike := slices.AppendSeq(slices.Collect(ls.chips.bySerial.of(id.Serial)), ls.chips.byHost.of(id.Host))
		stints := ls.stintsOf(chip)
		for n, s := range stints {
			end := attempt
			if n+1 < len(stints) {
				end = min(end, stints[n+1].first)
			}
			for i := ls.place(s.last) + 1; i < len(ls.all) && ls.all[i].first < end; i++ {
				if heard == nil {
					for _, through := range j.heardThrough {
						heard = append(heard, through)
					}
				}
				if l, last := ls.all[i], min(heard[i], end-1); last >= l.first && l.size >= max(l.count, 1) &&
					j.doubts.unheardStarts.skipped[l.lastFirst] == nil && !slices.ContainsFunc(alike, l.chips.has) {
					away[id] = append(away[id], namedSpan("", l.first, last))
				}
			}
		}
	}
	return away
}

// awaitsList reports whether a draft should wait for its launch's other hosts. Each lists a part of the chips, so the
// checkpoint would be in doubt for a moment.
func (j *Judge) awaitsList(c *pb.Certificate) bool {
	u, ls := &j.doubts.unheardStarts, &j.launches
	i, found := ls.find(c.GetLaunch())
	return found && ls.all[i].size < ls.all[i].count && c.Grade != pb.Grade_tainted && u.waited[c.GetLaunch()] < ticksForAList &&
		u.anyAccusedAt != nil && u.anyAccusedAt(ls.all[i].began) != ""
}

// tickLists reports whether any draft was waiting for a list.
func (j *Judge) tickLists() bool {
	waiting := map[uint32]bool{}
	for _, c := range j.reports.drafts {
		if j.awaitsList(c) {
			waiting[c.GetLaunch()] = true
		}
	}
	for first := range waiting {
		j.doubts.unheardStarts.waited[first]++
	}
	return len(waiting) > 0
}
