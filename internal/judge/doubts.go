package judge

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/replayaudit/replayaudit/internal/fact"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// A screened or sampled step may hold an error that no check saw. So a chip that is found to be faulty puts
// its earlier steps in doubt, and with them every checkpoint that they led to:
//
//   - A naming makes all of those checkpoints doubtful, and so does being the lone suspect. None is recommended.
//   - If a sample found what the checks missed, those since the chip's last passed sample are withdrawn too.
//     That begins with an open doubt, as soon as the sample fails, since its case may never be closed.
//
// A verifier that got another result for a step withdraws what that step led to; see dissents.go.
//
// Unlike a dispute, a doubt ends once a clean checkpoint proves the steps. Replays can end one too; see look_backs.go.
// This file puts doubts in the ledger. Package standing says which checkpoints they reach.

const (
	maxSpans        = 1024
	maxDoubtedChips = 1 << 17
)

// span is all steps that follow `after` in time, up to last.
type span struct {
	after, last point
	reason      string
	// sample is the step of the failed sample that it is for, if any.
	sample point
}

func (s span) covers(other span) bool {
	return s.after.compare(other.after) <= 0 && s.last.compare(other.last) >= 0
}

type spans []span

func (all spans) cover(s span) bool {
	return slices.ContainsFunc(all, func(other span) bool { return other.covers(s) })
}

// with adds a span. To stay bounded it joins the oldest two, which only widens the doubt.
func (all spans) with(s span) spans {
	if all.cover(s) {
		return all
	}
	if all = append(slices.DeleteFunc(all, s.covers), s); len(all) > maxSpans {
		all[1].after = slices.MinFunc([]point{all[0].after, all[1].after}, point.compare)
		all[1].last = later(all[0].last, all[1].last)
		all = all[1:]
	}
	return all
}

// doubts is what the ledger says about steps that are in doubt, and about those that are proved.
type doubts struct {
	firstAttempt *boundedMap[chipKey, uint32]
	// missed follows each chip's last passed sample, where the next one failed.
	missed spans
	// open are the like for failed samples whose cases have cast no doubts yet. closed has the steps of those
	// that have.
	open   spans
	closed *boundedMap[point, bool]
	// dissents are the steps that a verifier did not confirm.
	dissents spans
	// heard are the newest of the dissents that have suspects.
	heard []Dissent
	// refuted are the steps whose checkpoint a verifier differs from. copied are the checkpoints that have a clean copy.
	refuted *boundedMap[point, bool]
	copied  *boundedMap[original, bool]
	// knowingly are the attempts that trained on a chip that was named already.
	knowingly spans
	// proved has each attempt's last step that led to a clean checkpoint.
	proved *boundedMap[uint32, uint32]
	// held are doubts from records that the ledger does not have yet.
	held      []*pb.Doubt
	lookBacks lookBacks
}

func newDoubts() doubts {
	return doubts{
		firstAttempt: newBoundedMap[chipKey, uint32](maxDoubtedChips),
		lookBacks:    lookBacks{byChip: map[fact.Chip]*lookedAt{}},
		closed:       newBoundedMap[point, bool](maxSpans),
		refuted:      newBoundedMap[point, bool](maxCheckpoints),
		copied:       newBoundedMap[original, bool](2 * maxCheckpoints),
		proved:       newBoundedMap[uint32, uint32](maxSpoiledAttempts),
	}
}

func validateDoubts(file *pb.CaseFile) error {
	if len(file.Doubts) > maxCaseFileClaims {
		return fmt.Errorf("a case file may have at most %d doubts", maxCaseFileClaims)
	}
	for _, d := range file.Doubts {
		at := pointOf(file.Work)
		if d.Open || pointOf(d.At) != at || d.FirstAttempt == 0 || d.FirstAttempt > at.attempt || pointOf(d.LastPassedSample).compare(at) > 0 {
			return errors.New("a doubt must be about the steps that came before its case")
		}
		if err := validateChip(d.Chip); err != nil {
			return fmt.Errorf("doubt: %w", err)
		}
	}
	return nil
}

func validateFailedSample(r *pb.Report) error {
	d := r.FailedSample
	if d == nil {
		return nil
	}
	if !d.Open || d.At.GetAttempt() == 0 || d.At.Attempt > r.Lineage.Attempt || d.LastPassedSample == nil || pointOf(d.LastPassedSample).compare(pointOf(d.At)) > 0 {
		return errors.New("a failed sample must be an open doubt about the steps that came before it")
	}
	return validateChip(d.Chip)
}

func missedSpan(d *pb.Doubt) span {
	reason := fmt.Sprintf("%s worked on it after its last passed sample, and at %s a sample found an error that the checks had missed",
		d.Chip.Name, pointOf(d.At))
	if d.Open {
		reason = fmt.Sprintf("it came after the last passed sample, and at %s a replay of the work of %s differed, in a case that is still open",
			pointOf(d.At), d.Chip.Name)
	}
	return span{pointOf(d.LastPassedSample), point{d.At.GetAttempt(), math.MaxUint32}, reason, pointOf(d.At)}
}

func namedSpan(chip string, firstAttempt, lastAttempt uint32) span {
	return span{after: point{firstAttempt, 0}, last: point{lastAttempt, math.MaxUint32}, reason: chip + " worked on it, and is named"}
}

// doubtsIn returns a case file's doubts, a report's failed sample, or its dissent as a doubt without a chip.
func doubtsIn(ev *pb.Evidence) []*pb.Doubt {
	if d := ev.GetReport().GetFailedSample(); d != nil {
		return []*pb.Doubt{d}
	}
	if at := ev.GetReport().GetDissent(); at.GetStep() > 0 {
		return []*pb.Doubt{{At: at, Dissent: ev.GetReport().DissentDetails}}
	}
	return ev.GetCaseFile().GetDoubts()
}

// isNew reports whether a doubt would tell the ledger anything.
func (ds *doubts) isNew(d *pb.Doubt) bool {
	if d.Chip == nil {
		return ds.isNewDissent(d)
	}
	open := slices.DeleteFunc(slices.Clone(ds.open), func(s span) bool { return s.sample != pointOf(d.At) })
	if d.Open {
		_, closed := ds.closed.get(pointOf(d.At))
		return !closed && !ds.missed.cover(missedSpan(d)) && !open.cover(missedSpan(d))
	}
	if d.BeyondGradient && d.LastPassedSample != nil && !ds.lookBacks.unowned.cover(missedSpan(d)) {
		return true
	}
	first, known := ds.firstAttempt.get(keyOfChip(d.Chip))
	return !known || d.FirstAttempt < first || d.LastPassedSample != nil && (len(open) > 0 || !ds.missed.cover(missedSpan(d)))
}

// hold keeps a record's new doubts. One host's word is enough, since it errs on the safe side. Those that
// do not fit come again, because their record is not settled.
func (ds *doubts) hold(ev *pb.Evidence) {
	for _, d := range doubtsIn(ev) {
		if ds.isNew(d) && len(ds.held) < maxDoubtedChips {
			ds.held = append(ds.held, d)
		}
	}
}

// proposeDoubts comes before the cases, so that whoever sees a verdict is no longer offered what it withdraws.
func (j *Judge) proposeDoubts(p *proposal) {
	ds, proposed := &j.doubts, map[chipKey]bool{}
	ds.held = slices.DeleteFunc(ds.held, func(d *pb.Doubt) bool { return !ds.isNew(d) })
	for _, d := range ds.held {
		if chip := keyOfChip(d.Chip); !proposed[chip] { // Several hosts send the same case file.
			proposed[chip] = true
			p.add(&pb.Entry{Body: &pb.Entry_Doubt{Doubt: d}})
		}
	}
}

// apply takes in any entry.
func (ds *doubts) apply(e *pb.Entry) {
	ds.lookBacks.apply(e)
	switch d, c := e.GetDoubt(), e.GetCertificate(); {
	case d != nil && d.Chip == nil:
		ds.recordDissent(d, e.Time)
	case d.GetOpen() && len(ds.open) < maxSpans:
		ds.open = append(ds.open, missedSpan(d))
	case d.GetOpen(): // There is no room to keep it apart, so it stands until it is proved.
		ds.missed = ds.missed.with(missedSpan(d))
		ds.lookBacks.noteMissed(d)
	case d != nil:
		first, _ := ds.firstAttempt.get(keyOfChip(d.Chip))
		ds.firstAttempt.put(keyOfChip(d.Chip), min(d.FirstAttempt, cmp.Or(first, math.MaxUint32)))
		if d.LastPassedSample != nil {
			ds.missed = ds.missed.with(missedSpan(d))
			ds.lookBacks.noteMissed(d)
			ds.closed.put(pointOf(d.At), true)
			ds.open = slices.DeleteFunc(ds.open, func(s span) bool { return s.sample == pointOf(d.At) })
		}
	case c.GetGrade() == pb.Grade_clean:
		ds.copied.put(originalOf(c), true)
		ds.copied.put(original{point: pointOf(c)}, true)
		for _, p := range ancestry(c) {
			step, _ := ds.proved.get(p.attempt)
			ds.proved.put(p.attempt, max(step, p.step))
		}
	case len(c.GetNamed()) > 0:
		ds.knowingly = ds.knowingly.with(namedSpan(c.Named[0].Name, c.Attempt, c.Attempt))
	}
}
