package server

import (
	"slices"
	"sync"
	"time"

	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/outbox"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/standing"
)

// A run that began from another's checkpoint inherits that one's standing. If this service knows the other run, its
// ledger has the facts. Otherwise its folder must have them all, and a checkpoint that cannot be followed is in doubt,
// even a clean one: it may have been disputed, or its run halted.

const (
	// maxFollowed bounds the folders that are read for one run, and the runs that are listed as its ancestors.
	maxFollowed = 256
	// originsFreshFor is how long a reading of another service's run's folder is good for a resume point.
	originsFreshFor = 2 * maxRest
)

// place is a run's folder, and the key that it must have.
type place struct{ folder, key string }

// originsSighting is what a sweep read in the folders of a run's origins. One that cannot be read is nil.
type originsSighting struct {
	folders map[place]*outbox.Folder
	at      time.Time
}

// inheritance is one call of inherit.
type inheritance struct {
	*server
	round uint64
	seen  map[*run]bool
	// successors lists, by a run's full name, those which say that its folder has become theirs.
	successors func() map[string][]*run
}

// heir follows the origins of one run.
type heir struct {
	inheritance
	run  *run
	read func(place) (_ *outbox.Folder, isCurrent bool)
	// marks are those on the origins of each folder so far.
	marks map[*outbox.Folder][]judge.Mark
	// awaits says that a mark rests on a folder that has not been read of late.
	awaits bool
}

func (s *server) newInheritance() inheritance {
	return inheritance{s, s.inheritRounds.Add(1), map[*run]bool{}, sync.OnceValue(s.findSuccessors)}
}

// inherit tells runs' judges what other runs now hold against the checkpoints that they began from. It touches no file.
func (s *server) inherit(runs ...*run) {
	in := s.newInheritance()
	for _, r := range s.withAncestors(runs) {
		r.sweep.wake()
		in.passOnTo(r)
	}
}

// readOrigins reads the folders that inherit will need.
func (s *server) readOrigins(r *run) {
	seen, size := &originsSighting{map[place]*outbox.Folder{}, time.Now()}, 0
	h := &heir{inheritance: s.newInheritance(), run: r, marks: map[*outbox.Folder][]judge.Mark{}}
	h.read = func(p place) (*outbox.Folder, bool) {
		if _, asked := seen.folders[p]; !asked && size < outbox.MaxSize && len(seen.folders) < maxFollowed {
			if seen.folders[p] = outbox.Read(p.folder, p.key); seen.folders[p] != nil {
				size += seen.folders[p].Size
			}
		} else if !asked {
			seen.folders[p] = nil
		}
		return seen.folders[p], true
	}
	h.marksOn(r.origins())
	r.sweep.origins.Store(seen)
}

func (r *run) origins() []*pb.Origin {
	r.entries.RLock()
	defer r.entries.RUnlock()
	return r.judge.Origins()
}

// withAncestors adds to some runs those of this service that they began from.
func (s *server) withAncestors(runs []*run) []*run {
	limit, all := len(runs)+maxFollowed, slices.Clone(runs)
	for i := 0; i < len(all); i++ {
		for _, origin := range all[i].origins() {
			for o := origin; o != nil && len(all) < limit; o = o.Earlier {
				if other := s.knownRun(o.Run); other != nil && !slices.Contains(all, other) {
					all = append(all, other)
				}
			}
		}
	}
	return all
}

// knownRun returns nil unless the ledger has a run of that full name.
func (s *server) knownRun(name string) *run {
	if r := s.findRun(name); r != nil && r.entries.end().Seq > 0 {
		return r
	}
	return nil
}

// passOnTo begins with the oldest runs, and never holds the locks of two.
func (in inheritance) passOnTo(r *run) {
	origins := r.origins()
	if in.seen[r] || len(origins) == 0 {
		return
	}
	in.seen[r] = true
	seen, unseen := r.sweep.origins.Load(), in.NoFileChecks || r.sweep.ofOrigins.hangsIn() <= 0
	h := &heir{inheritance: in, run: r, marks: map[*outbox.Folder][]judge.Mark{}}
	h.read = func(p place) (*outbox.Folder, bool) {
		if folder, asked := seen.folders[p]; !unseen {
			return folder, asked && time.Since(seen.at) < originsFreshFor
		}
		return nil, true
	}
	marks := h.marksOn(origins)
	r.inheriting.Lock()
	defer r.inheriting.Unlock()
	if in.round > r.inheritRound { // An older look must not replace a newer one.
		r.inheritRound = in.round
		r.awaitsOrigins.Store(h.awaits)
		r.judge.Inherit(marks)
	}
}

func (h *heir) marksOn(origins []*pb.Origin) (marks []judge.Mark) {
	states := map[*run][]*pb.Lineage{}
	for _, o := range origins {
		if other := h.knownRun(o.Run); other != nil && other != h.run {
			states[other] = append(states[other], o.Lineage)
		}
	}
	for other, all := range states {
		h.inLedger(other, all...) // Together, so that its standings are worked out only once.
	}
	for _, o := range origins {
		marks = append(marks, h.markOn(o))
	}
	return marks
}

func (h *heir) inLedger(r *run, states ...*pb.Lineage) []standing.Standing {
	h.passOnTo(r)
	r.entries.RLock()
	defer r.entries.RUnlock()
	return r.judge.StandingsOf(states...)
}

func (h *heir) inFolder(folder *outbox.Folder, l *pb.Lineage) standing.Standing {
	if _, followed := h.marks[folder]; !followed {
		h.marks[folder] = nil // Runs may form a circle.
		h.marks[folder] = h.marksOn(folder.Origins)
	}
	return folder.StandingsOf(h.marks[folder], l)[0]
}

func (h *heir) markOn(o *pb.Origin) (mark judge.Mark) {
	if o.Earlier.GetLineage() != nil {
		mark = h.markOn(o.Earlier)
	}
	other, clean := h.knownRun(o.Run), o.Lineage.Grade == pb.Grade_clean
	var here standing.Standing
	if other != nil && other != h.run {
		here = h.inLedger(other, o.Lineage)[0]
		mark = mark.Or(judge.MarkOf(here))
	}
	if o.Folder == "" {
		return mark
	}
	folder, isCurrent := h.read(place{o.Folder, o.Key})
	if other == nil {
		if h.awaits = h.awaits || !isCurrent; folder == nil {
			return mark.Or(notFollowed("whose run's folder is no longer seen at " + o.Folder))
		}
		there := h.inFolder(folder, o.Lineage)
		if folder.OwnService || there.Level > standing.Sound || there.Proved && !clean {
			return mark.Or(judge.MarkOf(there))
		} else if clean {
			return mark.Or(notFollowed("whose run this service cannot follow: another service may know more than its folder, " + o.Folder))
		}
		return mark.Or(notFollowed("which is not proved, and whose run this service cannot follow; verify it in " + o.Folder))
	}
	hasMoved := !clean && !here.Proved && (folder == nil || folder.Run != o.Run)
	if hasMoved {
		for _, next := range h.laterNames(o, other, folder) {
			mark = mark.Or(judge.MarkOf(h.inLedger(next, o.Lineage)[0]))
		}
	}
	switch {
	case folder == nil:
	case h.OwnFolder != "": // A run's own service may be only a copy, made with the folder, of one that goes on elsewhere.
		mark = mark.Or(judge.MarkOf(h.inFolder(folder, o.Lineage)))
	default: // The ledger gets the folder's doubts, but not what a service of the run's own once found.
		if there := folder.StandingsOf(nil, o.Lineage)[0]; hasMoved || there.BeyondProof {
			mark = mark.Or(judge.MarkOf(there))
		}
	}
	return mark
}

func notFollowed(why string) judge.Mark { return judge.Mark{Kind: standing.Unfollowed, Why: why} }

// laterNames returns the runs that an origin's folder has become by a move or a rename, since a verifier reports to
// those. Any host can claim to be one, so a folder must bear that out: the origin's own, unless that is gone.
func (h *heir) laterNames(o *pb.Origin, former *run, folder *outbox.Folder) (found []*run) {
	runs := []*run{former}
	for i := 0; i < len(runs); i++ {
		for _, next := range h.successors()[runs[i].name] {
			if len(runs) > maxFollowed || slices.Contains(runs, next) {
				continue
			}
			runs = append(runs, next)
			seen := folder
			if seen == nil {
				seen, _ = h.read(place{next.describe().Folder, o.Key})
			}
			if seen != nil && seen.Run == next.name {
				found = append(found, next)
			}
		}
	}
	return found
}

func (s *server) findSuccessors() map[string][]*run {
	found := map[string][]*run{}
	for _, r := range s.recordedRuns() {
		for _, o := range r.origins() {
			if o.Folder == "" && !slices.Contains(found[o.Run], r) {
				found[o.Run] = append(found[o.Run], r)
			}
		}
	}
	return found
}
