package standing

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/pb/factpb"
)

// Query asks about the checkpoints of one run.
type Query struct {
	Run []byte
	// Tolerate is the worst level that a person has ordered to be accepted. Any above Withdrawn counts as Withdrawn.
	Tolerate Level
	// Lost has the checkpoints whose files a sweep found gone, damaged or overwritten. That is not a fact, since
	// storage comes back.
	Lost map[fact.ID]bool
	// Offline says that the facts are only those of the run's folder, since the service does not answer.
	Offline bool
}

// Choice is a checkpoint to go on from, or the reason that there is none.
type Choice struct {
	// Chosen is nil if there is none.
	Chosen *Standing
	Reason string
	// Unproved is the best sound checkpoint of a lesser grade that is newer than Chosen, if a clean one was asked for.
	Unproved *Standing
}

// All returns the standings of a run's checkpoints, newest first.
func (ix *Index) All(run []byte) (all []Standing) {
	ch := ix.newChooser(Query{Run: run})
	for _, c := range ch.all {
		all = append(all, ch.standing(c.node))
	}
	return all
}

// Resume chooses the newest checkpoint of grade accept or better. Only an answer for clean is a recommendation.
func (ix *Index) Resume(q Query, accept pb.Grade) Choice {
	if q.Offline {
		return Choice{Reason: "the service does not answer, and only it can recommend a checkpoint"}
	}
	ch := ix.newChooser(q)
	c, reason := ch.resume(max(accept, pb.Grade_sampled), q.Tolerate)
	choice := Choice{Chosen: ch.show(c), Reason: reason}
	if accept == pb.Grade_clean {
		choice.Unproved = ch.show(ch.unprovedAfter(c))
	}
	return choice
}

// Restart chooses where a job goes on after a crash. An unproved checkpoint will do, as it holds what an unbroken job
// would hold. Offline, so will one that has no certificate yet.
func (ix *Index) Restart(q Query) Choice {
	ch := ix.newChooser(q)
	c, reason := ch.resume(pb.Grade_clean, Sound)
	if unproved := ch.unprovedAfter(c); unproved != nil {
		if !ch.undoesDissent(unproved) {
			c, reason = unproved, "going on, unproved: nothing is known against it"
		} else if c == nil {
			reason = "a verifier did not confirm later steps, and the fault may be older, so only a clean checkpoint will do; " + reason
		}
	}
	if c == nil && q.Tolerate > Sound {
		c, reason = ch.resume(pb.Grade_sampled, q.Tolerate)
	}
	return Choice{Chosen: ch.show(c), Reason: reason}
}

// Keep returns the checkpoints that retention must not delete, each with a reason. One that the facts do not have
// yet must be kept too. Tolerate does not matter.
func (ix *Index) Keep(q Query) map[fact.ID]string {
	ch, kept := ix.newChooser(q), map[fact.ID]string{}
	keep := func(c *candidate, reason string) {
		if c != nil && kept[c.id] == "" {
			kept[c.id] = reason
		}
	}
	// A job that goes on after a withdrawal is offered nothing new, so a withdrawn one counts, or its disk would fill.
	newest := ch.first(ch.all, pb.Grade_sampled, Withdrawn)
	for _, c := range ch.all {
		switch {
		case q.Offline:
			keep(c, "the service does not answer, and may know more")
		case newest == nil || c.savedIn.segment == nil || compareAges(c.node, newest.node) > 0:
			keep(c, "no newer checkpoint is certified and usable")
		case ch.ofCheckpoint(newest.node).awaitsTrust:
			keep(c, "the run was halted, and an operator may choose any checkpoint")
		case c.level == Suspended:
			keep(c, "an alarm about it may prove harmless")
		case slices.ContainsFunc(c.heirs, func(s *node) bool { return s.run != c.run }):
			keep(c, "another run began from it")
		}
	}
	for _, among := range [][]*candidate{ch.present, ch.all} {
		for level := Sound; level <= Withdrawn; level++ {
			for grade := pb.Grade_clean; grade >= pb.Grade_sampled; grade-- {
				if c := ch.first(among, grade, level); c != nil {
					keep(c, fmt.Sprintf("it is the newest that is %s and %s", c.grade, c.level))
				}
			}
		}
	}
	if c := ch.first(ch.present, pb.Grade_sampled, Unknown); c != nil && c.grade != pb.Grade_clean {
		keep(ch.first(ch.upToLastSample(c), pb.Grade_sampled, Unknown), "the next sample cannot withdraw it")
	}
	if newest != nil {
		if c := ch.standing(newest.node).ToProve; c != nil && ix.nodes[*c].run == newest.run {
			keep(&candidate{node: ix.nodes[*c]}, "its proof would clear the newest checkpoint")
		}
	}
	return kept
}

type candidate struct {
	*node
	// grade is the certificate's. Offline it may be the job's own word, but is then never clean.
	grade pb.Grade
	level Level
}

type chooser struct {
	*evaluation
	Query
	// all are the run's checkpoints, newest first. present are those of its present training.
	all, present []*candidate
}

func compareAges(a, b *node) int {
	return cmp.Or(cmp.Compare(a.attempt(), b.attempt()), cmp.Compare(a.step(), b.step()))
}

func (ix *Index) newChooser(q Query) *chooser {
	ch, r := &chooser{evaluation: newEvaluation(ix), Query: q}, cmp.Or(ix.runs[string(q.Run)], &run{})
	for _, n := range r.checkpoints {
		c := &candidate{n, n.grade, ch.level(n)}
		if q.Offline && c.grade == pb.Grade_pending {
			c.grade = min(n.checkpoint.Earned, pb.Grade_screened)
		}
		ch.all = append(ch.all, c)
	}
	slices.SortFunc(ch.all, func(b, a *candidate) int {
		if order := compareAges(a.node, b.node); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(a.checkpoint.EarlierSaves, b.checkpoint.EarlierSaves), cmp.Compare(a.grade, b.grade), a.id.Compare(b.id))
	})
	ch.present = ch.ofPresentTraining(r)
	return ch
}

// ofPresentTraining leaves out earlier training, if the run was started again from step 0. That is no substitute,
// whatever its grade: it may be of another experiment. The newest start says which is the present one, unless its
// training has no files yet.
func (ch *chooser) ofPresentTraining(r *run) []*candidate {
	of := func(s *node) (found []*candidate) {
		training := ch.history(s).training
		for _, c := range ch.all {
			if c.savedIn.segment != nil && ch.history(c.savedIn).training == training {
				found = append(found, c)
			}
		}
		return found
	}
	hasFiles := func(c *candidate) bool { return !ch.Lost[c.id] }
	if len(r.segments) == 0 {
		return ch.all
	}
	ofNewest := of(slices.MaxFunc(r.segments, func(a, b *node) int {
		return cmp.Or(cmp.Compare(a.segment.Attempt, b.segment.Attempt), cmp.Compare(a.segment.BeganUnixMs, b.segment.BeganUnixMs), a.id.Compare(b.id))
	}))
	if slices.ContainsFunc(ofNewest, hasFiles) {
		return ofNewest
	}
	if i := slices.IndexFunc(ch.all, hasFiles); i >= 0 && ch.all[i].savedIn.segment != nil {
		return of(ch.all[i].savedIn)
	}
	return ch.all
}

// first returns the newest checkpoint that has its files, and at least a grade and a level. It may be nil.
func (ch *chooser) first(among []*candidate, accept pb.Grade, tolerate Level) *candidate {
	for _, c := range among {
		if c.grade >= accept && c.level <= tolerate && !ch.Lost[c.id] {
			return c
		}
	}
	return nil
}

// resume gives a withdrawn checkpoint only as the last resort. It does not give step 0 in place of work that is
// unproved or in doubt, even if that seems lost, because discarding a run's work is for a person to decide.
func (ch *chooser) resume(accept pb.Grade, tolerate Level) (*candidate, string) {
	c := ch.first(ch.present, accept, min(tolerate, Unknown))
	if tolerate >= Withdrawn && (c == nil || c.step() == 0) {
		c = ch.first(ch.present, accept, Withdrawn)
	}
	if c != nil && c.step() == 0 && slices.ContainsFunc(ch.present, func(work *candidate) bool {
		isHeldBack := work.level > tolerate && work.level <= Withdrawn || work.level == Sound && accept == pb.Grade_clean && work.grade < accept
		return work.step() > 0 && work.grade >= pb.Grade_sampled && compareAges(work.node, c.node) > 0 && isHeldBack
	}) {
		return nil, fmt.Sprintf("no checkpoint after step 0 is %s, sound and usable%s", atLeast(accept), ch.aboutNewest())
	}
	switch {
	case c == nil:
		return nil, fmt.Sprintf("no checkpoint is %s, sound and usable%s", atLeast(accept), ch.aboutNewest())
	case c.level != Sound:
		return c, fmt.Sprintf("it is accepted by order, though it is %s: %s", c.level, ch.standing(c.node).Reason)
	}
	return c, fmt.Sprintf("it is the newest that is %s, and nothing is known against it", atLeast(accept))
}

func atLeast(grade pb.Grade) string {
	if grade == pb.Grade_clean {
		return grade.String()
	}
	return grade.String() + " or better"
}

func (ch *chooser) aboutNewest() string {
	if len(ch.present) == 0 {
		return ""
	}
	c := ch.present[0]
	text := "; " + describe(c.node)
	switch {
	case c.level != Sound:
		return fmt.Sprintf("%s is %s: %s", text, c.level, ch.standing(c.node).Reason)
	case ch.Lost[c.id]:
		return text + " has lost its files"
	}
	return fmt.Sprintf("%s is only %s", text, c.node.grade)
}

// unprovedAfter prefers a screened checkpoint to a newer sampled one. One of step 0 has no step that could have
// lowered its grade, so it is the last choice.
func (ch *chooser) unprovedAfter(clean *candidate) (found *candidate) {
	for _, grade := range []pb.Grade{pb.Grade_screened, pb.Grade_sampled} {
		c, _ := ch.resume(grade, Sound)
		if c == nil || c.grade == pb.Grade_clean || clean != nil && compareAges(c.node, clean.node) <= 0 {
			continue
		}
		if found = c; c.step() > 0 {
			break
		}
	}
	return found
}

// undoesDissent reports whether a choice goes back past steps that a verifier did not confirm.
func (ch *chooser) undoesDissent(choice *candidate) bool {
	return slices.ContainsFunc(ch.present, func(c *candidate) bool {
		f := ch.ofCheckpoint(c.node).provable.finding
		return compareAges(c.node, choice.node) > 0 && f != nil && (f.Kind == factpb.Finding_dissent || f.Kind == factpb.Finding_refuted)
	})
}

// upToLastSample returns the checkpoints that no failure of the sample after a given one could withdraw.
func (ch *chooser) upToLastSample(newest *candidate) []*candidate {
	var attempt, step uint32
	if passed := newest.checkpoint.LastPassedSample; passed != nil {
		if s := ch.nodes[fact.ID(passed.Segment)]; s != nil && s.segment != nil {
			attempt, step = s.segment.Attempt, passed.Step
		}
	}
	return slices.DeleteFunc(slices.Clone(ch.present), func(c *candidate) bool {
		return c.step() > 0 && c.grade != pb.Grade_clean && cmp.Or(cmp.Compare(c.attempt(), attempt), cmp.Compare(c.step(), step)) > 0
	})
}

func (ch *chooser) show(c *candidate) *Standing {
	if c == nil {
		return nil
	}
	s := ch.standing(c.node)
	return &s
}
