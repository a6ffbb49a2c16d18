package judge

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// Which records of a look back are accepted, and which of them still count. See journal/what-a-clearance-claims.md.

const (
	// ExcusingSteps is how many steps before a chip's earliest known error must match for its older ones to be excused.
	ExcusingSteps = 20_000
	// MaxListedInLookBack bounds each list of a record.
	MaxListedInLookBack = maxSpans
	// maxKeptOfLookBacks bounds the look backs of a run, with their stretches, replayers and differences.
	maxKeptOfLookBacks = 1 << 17
)

// clearance is what all records of one look back have matched. It stands or falls as a whole.
type clearance struct {
	id string
	// began is the time of its first record, which came before its replays.
	began time.Time
	// at is where the job was at its last record.
	at        point
	replayers []chipKey
	matched   spans // in order, and apart
	excused   point
	// outdated says that more has been found against the chip since it began. That ends its excuse for good.
	outdated bool
}

// ValidateLookBack refuses a record that is malformed.
func ValidateLookBack(l *pb.LookBack) error {
	if max(len(l.GradientsMatched), len(l.Differed), len(l.Replayers), len(l.Leads)) > MaxListedInLookBack || len(l.Problem) > maxTextBytes {
		return fmt.Errorf("a look back may list at most %d stretches, as many differences and replayers, and a problem of %d bytes", MaxListedInLookBack, maxTextBytes)
	}
	if err := cmp.Or(validateChip(l.Chip), checkLength("a look back's id", l.Id)); err != nil {
		return err
	}
	hosts := map[string]bool{}
	for _, by := range l.Replayers {
		if err := validateChip(by); err != nil {
			return err
		} else if by.Serial == "" || by.Serial == l.Chip.Serial || by.Host == l.Chip.Host {
			return errors.New("a replayer needs a serial, and must be another chip on another host")
		}
		hosts[by.Host] = true
	}
	switch {
	case l.Id == "":
		return errors.New("a look back needs an id")
	case slices.ContainsFunc(l.GradientsMatched, func(s *pb.Stretch) bool { return s.Attempt == 0 || s.After >= s.Through || s.Through == math.MaxUint32 }):
		return errors.New("a stretch needs an attempt, and at least one step")
	case slices.ContainsFunc(l.Differed, func(p *pb.Point) bool { return p.Attempt == 0 || p.Step == 0 }):
		return errors.New("a difference needs an attempt and a step")
	case slices.ContainsFunc(l.Leads, func(lead *pb.Lead) bool {
		return lead.At.GetAttempt() == 0 || lead.At.Step == 0 || checkLength("a host", lead.FoundOn) != nil
	}):
		return errors.New("a lead needs an attempt and a step, and at most a host's name")
	case len(l.GradientsMatched) > 0 && len(hosts) < 1 || len(l.Differed) > 0 && len(hosts) < 2:
		return errors.New("a match takes one other host than the chip's, and a difference takes two")
	}
	return nil
}

// CheckLookBack says why a valid record must not follow the entries so far, or returns nil.
func (j *Judge) CheckLookBack(l *pb.LookBack) error {
	lb, id := &j.doubts.lookBacks, IDOf(l.Chip.Host, l.Chip.Serial)
	if lb.size()+1+len(l.GradientsMatched)+len(l.Differed)+len(l.Replayers)+len(l.Leads) > maxKeptOfLookBacks {
		return errors.New("the run has too many records of look backs; prove its steps with 'replayaudit verify'")
	}
	c := clearance{began: endOfTime}
	if known := lb.find(id, l.Id); known != nil {
		c = *known
	}
	c.replayers, c.matched = slices.Clone(c.replayers), slices.Clone(c.matched)
	if c.take(l, j.position.point()); j.accusedReplayer(&c) != "" {
		return fmt.Errorf("its replayer %s is named or suspected; look back again without that host", j.accusedReplayer(&c))
	}
	if l.ExcusedThrough == nil {
		return nil
	} else if c.outdated {
		return errors.New("more has been found against the chip since this look back began, so it excuses nothing; look back again")
	}
	known := slices.Clone(l.Differed)
	if first := j.firstError(id); first != nil {
		known = append(known, first)
	}
	if at := lb.byChip[id]; at != nil {
		for _, p := range at.errors {
			known = append(known, &pb.Point{Attempt: p.attempt, Step: p.step})
		}
	}
	steps := uint64(0)
	for _, s := range c.matched {
		s.after = later(s.after, pointOf(l.ExcusedThrough))
		for _, p := range known {
			s.last = slices.MinFunc([]point{s.last, {p.Attempt, max(p.Step, 1) - 1}}, point.compare)
		}
		if s.after.compare(s.last) < 0 {
			steps += uint64(s.last.step - s.after.step)
		}
	}
	if len(known) == 0 || steps < ExcusingSteps {
		return fmt.Errorf("older steps are excused only once %d have matched between them and the chip's earliest known error", ExcusingSteps)
	}
	return nil
}

// take adds a record.
func (c *clearance) take(l *pb.LookBack, position point) {
	c.at = position
	for _, by := range l.Replayers {
		if key := keyOfChip(by); !slices.Contains(c.replayers, key) {
			c.replayers = append(c.replayers, key)
		}
	}
	for _, s := range l.GradientsMatched {
		c.matched = append(c.matched, span{after: point{s.Attempt, s.After}, last: point{s.Attempt, s.Through}})
	}
	c.matched, c.excused = c.matched.joined(), later(c.excused, pointOf(l.ExcusedThrough))
}

// accusedReplayer returns the name of a replayer that may have been faulty during a look back, or "". Like a chip's
// training, its replays are excused if they came over ExcusingSteps before its earliest known error. No log would allow
// them to be done again by then.
func (j *Judge) accusedReplayer(c *clearance) string {
	hosts, serials := map[string]bool{}, map[string]bool{}
	counts := func(p point) bool {
		return p.attempt < c.at.attempt || uint64(p.step) <= uint64(c.at.step)+ExcusingSteps
	}
	for _, v := range j.verdicts { // A chip that this run has named is never its witness again.
		now := counts(point{v.Attempt, v.Step})
		if at := j.doubts.lookBacks.byChip[IDOf(v.Host, v.Serial)]; at != nil {
			now = now || slices.ContainsFunc(at.errors, counts)
		}
		hosts[v.Host], serials[v.Serial] = hosts[v.Host] || now, serials[v.Serial] || now
	}
	for _, s := range j.Suspicions() {
		if inTraining(s.Work.Kind) && !j.suspicions.isRepairedBefore(s, c.began) {
			hosts[s.Host] = hosts[s.Host] || counts(pointOf(s.Work))
			for _, chip := range s.Suspects {
				serials[chip.Serial] = serials[chip.Serial] || counts(pointOf(s.Work))
			}
		}
	}
	for _, by := range c.replayers {
		id := IDOf(by.host, by.serial)
		// The fleet's record has this run's verdicts too, without their steps.
		isNamedHere := slices.ContainsFunc(j.verdicts, func(v *pb.Verdict) bool { return v.Host == by.host || v.Serial == by.serial })
		if hosts[by.host] || serials[by.serial] || !isNamedHere && j.launches.faultyAt(id, c.began) != "" || j.launches.suspectAt(id, c.began) != "" {
			return by.name
		}
	}
	return ""
}

// cleared has, by chip, the steps that cast no doubt on its account. They are in order, and apart.
type cleared map[ChipID]spans

// clearedSteps sums up the clearances that stand, and the attempts that a chip had no part in.
func (j *Judge) clearedSteps() cleared {
	lb, all := &j.doubts.lookBacks, j.absences()
	for id, at := range lb.byChip {
		for _, c := range at.clearances {
			if len(c.matched) == 0 || lb.cannotClear(id) || j.accusedReplayer(c) != "" {
				continue
			}
			if all[id] = append(all[id], c.matched...); !c.outdated && c.excused != (point{}) {
				all[id] = append(all[id], span{last: c.excused})
			}
		}
		all[id] = all[id].joined()
	}
	return all
}

// ClearedIn returns a function that stays valid without the judge. For a checkpoint in no doubt, that yields each chip
// with each attempt that the checkpoint lists, if the chip is cleared of its last step that led there.
func (j *Judge) ClearedIn() func(Checkpoint) iter.Seq2[ChipID, uint32] {
	all := j.clearedSteps()
	chips := slices.SortedFunc(maps.Keys(all), ChipID.compare)
	return func(c Checkpoint) iter.Seq2[ChipID, uint32] {
		return func(yield func(ChipID, uint32) bool) {
			if len(chips) == 0 || c.Doubt.Reason != "" {
				return
			}
			for _, last := range listed(c.Certificate) {
				holdsIt := func(s span) bool { return s.after.compare(last) < 0 && last.compare(s.last) <= 0 }
				for _, chip := range chips {
					if slices.ContainsFunc(all[chip], holdsIt) && !yield(chip, last.attempt) {
						return
					}
				}
			}
		}
	}
}

// from returns what is left of some spans without the steps in which their owners are cleared.
func (c cleared) from(all spans) (left spans) {
	for _, s := range all {
		for _, steps := range c[s.owner.id] {
			before := s
			if before.last = slices.MinFunc([]point{s.last, steps.after}, point.compare); before.after.compare(before.last) < 0 {
				left = append(left, before)
			}
			s.after = later(s.after, steps.last)
		}
		if len(c[s.owner.id]) == 0 || s.after.compare(s.last) < 0 {
			left = append(left, s)
		}
	}
	return left
}
