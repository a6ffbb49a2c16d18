package server

import (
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
