package server

import (
	"cmp"
	"slices"
	"sync"

	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// successors lists, by a run's full name, those that its folder has become by a move, a copy or a rename. No other
// lock is taken while mu is held.
type successors struct {
	mu     sync.Mutex
	byName map[string][]successor // Readers keep the slices, so they are only appended to.
	// halted are the runs that have had a halt. One may be a successor that has not yet said so.
	halted []*run
}

// successor is a run, and its origin in the one that its folder was before.
type successor struct {
	*run
	from *pb.Origin
}

func (all *successors) of(r *run) []successor {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.byName[r.name]
}

func (all *successors) everHalted() []*run {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.halted
}

// provedMoves returns the runs that have proved that a run's folder has become theirs, by one move or more.
func (all *successors) provedMoves(r *run) []*run {
	runs := []*run{r}
	for i := 0; i < len(runs); i++ {
		for _, next := range all.of(runs[i]) {
			if next.from.GetSameMembers() && next.from.Folder == "" && len(runs) <= maxOriginsListed && !slices.Contains(runs, next.run) {
				runs = append(runs, next.run)
			}
		}
	}
	return runs[1:]
}

// noteSuccessor takes in a run's new origins, and its first halt. The caller holds the lock of its entries.
func (s *server) noteSuccessor(r *run) {
	all := &s.successors
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byName == nil {
		all.byName = map[string][]successor{}
	}
	if r.judge.HaltedUpTo() != nil && !slices.Contains(all.halted, r) {
		all.halted = append(all.halted, r)
	}
	for _, o := range r.judge.Origins()[r.originsNoted:] {
		if r.originsNoted++; o.GetSameMembers() || o.Folder == "" && (o.SameMembers == nil || s.Credential == nil) {
			all.byName[o.Run] = append(all.byName[o.Run], successor{r, o})
		}
	}
}

// dissentsInCopies returns the run's steps that a verifier differs from in a copy of its folder, or in a copy of that.
func (s *server) dissentsInCopies(r *run) (found []judge.SharedDissent) {
	runs, forks := []*run{r}, map[*run][]*pb.Point{r: nil} // forks has where each copy on the way went off.
	isCopy := map[*run]bool{}
	for i := 0; i < len(runs); i++ {
		for _, next := range s.successors.of(runs[i]) {
			if !next.from.GetSameMembers() || next.run == r {
				continue
			}
			way := append(slices.Clone(forks[runs[i]]), next.from.At)
			if _, seen := forks[next.run]; !seen && len(runs) <= maxFollowed {
				runs, forks[next.run] = append(runs, next.run), way
			}
			if isCopy[runs[i]] || next.from.Folder != "" {
				isCopy[next.run] = true
				next.entries.RLock()
				found = append(found, next.judge.DissentsBefore(way)...)
				next.entries.RUnlock()
			}
		}
	}
	return found
}

// haltOf returns what a later name's own halts hold against a state of a former one. If several folders look like that
// one's after a move, some are snapshots whose original is gone. Each then speaks only for the steps that it took over.
func (rd *reading) haltOf(later, former *run, l *pb.Lineage) judge.Mark {
	mark := later.haltMarkOn(l)
	if mark == (judge.Mark{}) {
		return mark
	}
	moves := slices.DeleteFunc(slices.Clone(rd.successors.of(former)), func(next successor) bool { return next.from.Folder != "" })
	if slices.ContainsFunc(moves, func(next successor) bool { return next.run != moves[0].run }) && !rd.shareAFolder(moves) {
		return later.haltMarkOnSharedSteps(l)
	}
	return mark
}

// shareAFolder reports whether one folder is known to have been all of some runs. A copy says so too, but its
// original is still there, or has gone on as another run.
func (rd *reading) shareAFolder(runs []successor) bool {
	was := func(place string, r *run) bool {
		return !rd.NoFileChecks && rd.hasBeen(place, r.name, rd.deadline)
	}
	return slices.ContainsFunc(runs, func(last successor) bool {
		place := last.describe().Folder
		return !slices.ContainsFunc(runs, func(each successor) bool {
			old := each.describe().Folder
			isOther := func(r *run) bool { return !was(place, r) }
			return old != place && (isOther(each.run) || was(old, each.run) && !was(old, last.run) ||
				slices.ContainsFunc(rd.successors.provedMoves(each.run), isOther))
		})
	})
}

// haltMarkOnSharedSteps is haltMarkOn for the steps that led both to a state and to one that the run has from a move.
func (r *run) haltMarkOnSharedSteps(l *pb.Lineage) (mark judge.Mark) {
	for _, o := range r.origins() {
		if shared := lastShared(l, o.Lineage); o.Folder == "" && shared != nil {
			mark = cmp.Or(mark, r.haltMarkOn(shared))
		}
	}
	return mark
}

// lastShared returns the last state that led to two of one run's, or nil. If it cannot tell, it returns the first.
func lastShared(a, b *pb.Lineage) *pb.Lineage {
	ends := func(l *pb.Lineage) []*pb.Point {
		return append(slices.Clone(l.Ancestors), &pb.Point{Attempt: l.Attempt, Step: l.Step})
	}
	theirs := ends(b)
	for i, last := range slices.Backward(ends(a)) {
		if n := slices.IndexFunc(theirs, func(p *pb.Point) bool { return p.Attempt == last.Attempt }); n >= 0 {
			return &pb.Lineage{Attempt: last.Attempt, Step: min(last.Step, theirs[n].Step), Ancestors: a.Ancestors[:i], FirstAttempt: a.FirstAttempt}
		}
	}
	if max(a.FirstAttempt, b.FirstAttempt) > 0 { // It no longer lists all of its attempts.
		return a
	}
	return nil
}

// hasToldWhereItBegan goes by the rule that a launch's origins reach the ledger ahead of its certificates.
func (r *run) hasToldWhereItBegan() bool {
	r.entries.RLock()
	defer r.entries.RUnlock()
	for range r.judge.Checkpoints() {
		return true
	}
	return len(r.judge.Origins()) > 0
}
