package judge

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// A start whose evidence was lost has no launch in the ledger, and a later one can go on from its checkpoints. Any chip may
// have done its steps, so they count as the work of every chip that another run accuses. This run's own accusations need no
// launch: its folder knows who took part.

// AnyAccusedAt returns the name of a chip that another run accuses, and that was not repaired before a time, or else "".
type AnyAccusedAt func(time.Time) string

type unheardStarts struct {
	anyAccusedAt AnyAccusedAt
	// certified are the attempts that have a certificate, in order. Their launch came with it, if they had one.
	certified []uint32
	// proved has the attempt of the clean state that a launch began from, by the launch's first attempt.
	proved map[uint32]uint32
	// everAccused stays set, so that a doubt can end.
	everAccused bool
}

// HeedAnyAccused tells a new judge where to learn of other runs' accusations. Call ReconsiderUnheardStarts whenever an answer changes.
func (j *Judge) HeedAnyAccused(anyAccusedAt AnyAccusedAt) {
	j.doubts.unheardStarts.anyAccusedAt = anyAccusedAt
}

func (u *unheardStarts) apply(e *pb.Entry) {
	if l := e.GetLaunch(); l.GetProvedAttempt() > 0 {
		if u.proved == nil {
			u.proved = map[uint32]uint32{}
		}
		u.proved[l.FirstAttempt] = l.ProvedAttempt
	}
	if c := e.GetCertificate(); c != nil {
		if i, known := slices.BinarySearch(u.certified, c.Attempt); !known {
			u.certified = slices.Insert(u.certified, i, c.Attempt)
		}
	}
}

// mayDoubt reports whether there are, or have been, accusations that such steps would answer for.
func (u *unheardStarts) mayDoubt() bool {
	u.everAccused = u.everAccused || u.anyAccusedAt != nil && u.anyAccusedAt(time.Time{}) != ""
	return u.everAccused
}

// ReconsiderUnheardStarts updates the checkpoints' Doubt after a chip was named, suspected, cleared or repaired.
func (j *Judge) ReconsiderUnheardStarts() { j.updateDoubts(point{}) }

// stepsWithoutLaunch returns the attempts that no launch is known to reach, if an accused chip may have been in them.
func (j *Judge) stepsWithoutLaunch() (steps spans) {
	u, ls := &j.doubts.unheardStarts, &j.launches
	if u.anyAccusedAt == nil {
		return nil
	}
	// Such a start came after an attempt that is accounted for, and no earlier than the launch that had that attempt.
	gap := func(accounted, last uint32, notBefore time.Time) {
		if accounted = max(accounted, u.proved[last+1]); accounted >= last {
			return
		}
		if name := u.anyAccusedAt(notBefore); name != "" {
			s := namedSpan("", accounted+1, last)
			s.reason = "the service never heard which chips worked on it, and " + name + " has been accused"
			steps = append(steps, s)
		}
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
	for i, l := range ls.all {
		accounted, last := l.lastFirst, ls.lastAttempt(i)
		if n := sort.Search(len(u.certified), func(n int) bool { return u.certified[n] > last }); n > 0 {
			accounted = max(accounted, u.certified[n-1])
		}
		gap(accounted, last, l.began)
	}
	return steps
}
