package judge

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	maxDissentSuspects  = 64
	reasonRefuted       = "its steps are proved, but a verifier differs from what it holds, and only its own proof gives it back"
	reasonRefutedOrigin = "its job resumed from a checkpoint that a verifier differs from"
	reasonRefutedInCopy = "a verifier did not confirm its steps in a copy of the run's folder, and only a proof gives it back"
	reasonUncompared    = "; a later checkpoint's proof has not compared what this one holds"
)

// Dissent is a verifier's word that it got another result than the run. It withdraws checkpoints until a proof
// covers its steps. However many verifiers agree, it opens no case and names nobody: all may have had another job.
type Dissent struct {
	*pb.Dissent // Nil if an older release sent it.
	At          *pb.Point
	Time        *timestamppb.Timestamp
	// Confirmed says that an earlier verifier, on other hosts, got the same.
	Confirmed bool
}

func validateDissent(r *pb.Report) error {
	d := r.DissentDetails
	if d == nil {
		return nil
	}
	if len(d.Suspects) > maxDissentSuspects || len(d.Verifiers) != len(d.Suspects) {
		return fmt.Errorf("a dissent may list at most %d suspects, each with its verifier", maxDissentSuspects)
	}
	if d.Since != nil && (d.Since.Step == 0 || pointOf(d.Since).compare(pointOf(r.Dissent)) > 0) {
		return errors.New("a dissent must be about the steps that came before it")
	}
	for _, chip := range slices.Concat(d.Suspects, d.Verifiers) {
		if err := validateChip(chip); err != nil {
			return fmt.Errorf("dissent: %w", err)
		}
	}
	return checkLength("a dissent's result", d.Result)
}

func dissentSpan(d *pb.Doubt) span {
	at := pointOf(d.At)
	first, steps := at, at.String()
	if since := d.Dissent.GetSince(); since != nil && pointOf(since) != at {
		first, steps = pointOf(since), fmt.Sprintf("%s to %s", pointOf(since), at)
	}
	return span{after: point{first.attempt, first.step - 1}, last: at, reason: fmt.Sprintf("a verifier did not confirm %s, and only a proof gives it back", steps)}
}

func (ds *doubts) isNewDissent(d *pb.Doubt) bool {
	same := func(old Dissent) bool { return pointOf(old.At) == pointOf(d.At) && proto.Equal(old.Dissent, d.Dissent) }
	if d.Dissent.GetOfCheckpoint() && !ds.refuted[pointOf(d.At)] {
		return true
	}
	return !ds.dissents.cover(dissentSpan(d)) || len(d.Dissent.GetSuspects()) > 0 && !slices.ContainsFunc(ds.heard, same)
}

func (j *Judge) recordDissent(d *pb.Doubt, time *timestamppb.Timestamp) {
	ds := &j.doubts
	dissent, steps := Dissent{Dissent: d.Dissent, At: d.At, Time: time}, dissentSpan(d)
	ds.dissents = ds.dissents.with(steps)
	if dissent.GetOfCheckpoint() {
		ds.refuted[pointOf(d.At)] = true
	}
	if len(dissent.GetSuspects()) > 0 {
		dissent.Confirmed = slices.ContainsFunc(ds.heard, dissent.confirms)
		if first := cmp.Or(dissent.Since, d.At); first.Step > 0 {
			ds.matched[first.Attempt] = max(ds.matched[first.Attempt], first.Step-1)
		}
		if len(ds.heard) == maxSpans {
			j.forgetADissent()
		}
		ds.heard = append(ds.heard, dissent)
	}
}

// forgetADissent drops the suspects of the oldest one that makes no lone suspect, or else those of the oldest.
func (j *Judge) forgetADissent() {
	spared := map[*pb.Dissent]bool{}
	for _, d := range j.Dissents() {
		if d.hasLoneSuspect() {
			spared[d.Dissent] = true
		}
	}
	i := max(0, slices.IndexFunc(j.doubts.heard, func(d Dissent) bool { return !spared[d.Dissent] }))
	j.doubts.heard = slices.Delete(j.doubts.heard, i, i+1)
}

func (d Dissent) hasLoneSuspect() bool { return d.Confirmed && onOneHost(d.Suspects) }

// original identifies a checkpoint together with its copies, which keep its name. A framework may save one step
// several times, with other contents, and under one name in different folders. No name stands for any of them.
type original struct {
	point
	name         string
	earlierSaves uint32
}

func originalOf(c *pb.Certificate) original {
	name, _, _ := strings.Cut(path.Base(c.Path), "-verified")
	return original{pointOf(c), name, c.EarlierSaves}
}

// recordCopy takes note of a clean checkpoint. A framework's lies inside its proof's folder.
func (ds *doubts) recordCopy(c *pb.Certificate) {
	ds.copied.put(originalOf(c), true)
	ds.copied.put(original{point: pointOf(c)}, true)
	i, known := slices.BinarySearchFunc(ds.frameworkCopies, pointOf(c), point.compare)
	if !known && !strings.Contains(path.Base(c.Path), "-verified") && strings.Contains(path.Base(path.Dir(c.Path)), "-verified") {
		all := slices.Insert(ds.frameworkCopies, i, pointOf(c))
		ds.frameworkCopies = all[max(0, len(all)-maxCheckpoints):] // To forget one only widens a doubt.
	}
}

// orUncompared returns the doubt about a checkpoint's steps, or the one about its contents if that is worse.
//
// A framework's proof compares only its target. A checkpoint that it passes may hold a wrong value which later
// steps replace, so for that one only its own proof counts, and those of the checkpoints that led to it.
func (ds *doubts) orUncompared(doubt Doubt, c *pb.Certificate, uncompared func(descendant) Doubt) Doubt {
	if copied, _ := ds.copied.get(originalOf(c)); len(ds.frameworkCopies) == 0 || copied || doubt.Withdrawn {
		return doubt
	}
	left := uncompared(c)
	if left.Reason == "" || doubt.Reason != "" && !left.Withdrawn {
		return doubt
	}
	proved, _ := ds.proved.get(c.Attempt)
	left.Reason, left.overtaken = left.Reason+reasonUncompared, proved >= c.Step
	return left
}

// traceUncompared finds the doubt about the steps that led to a state since the last framework's copy that did.
func (j *Judge) traceUncompared(in inDoubt) func(descendant) Doubt {
	// A copy at a state's own point is of another save, so it counts only for the attempts that went on from there.
	type doubts struct{ own, heirs Doubt }
	copies := j.doubts.frameworkCopies
	steps := trace(j.history, func(earlier doubts, s stretch) doubts {
		since := func(copies []point) Doubt {
			doubt, after := earlier.heirs, s.after
			if n := len(copies); n > 0 && copies[n-1].attempt == s.last.attempt {
				if after = later(after, copies[n-1]); s.certainty == certain {
					doubt = Doubt{}
				}
			}
			if after.compare(s.last) < 0 {
				doubt = worse(doubt, in.between(after, s.last))
			}
			return doubt
		}
		n, found := slices.BinarySearchFunc(copies, s.last, point.compare)
		own := since(copies[:n])
		if found {
			return doubts{own, since(copies[:n+1])}
		}
		return doubts{own, own}
	})
	return func(c descendant) Doubt { return steps.of(c).own }
}

func (ds *doubts) isRefuted(c *pb.Certificate) bool {
	copied, _ := ds.copied.get(originalOf(c))
	return ds.refuted[pointOf(c)] && !copied
}

// traceRefutedOrigins finds the doubt about a state whose job has loaded a refuted checkpoint, and is not proved since.
func (j *Judge) traceRefutedOrigins() func(descendant) Doubt {
	type loaded struct{ own, heirs bool }
	ds := &j.doubts
	origins := trace(j.history, func(earlier loaded, s stretch) loaded {
		proved, _ := ds.proved.get(s.last.attempt)
		copied, _ := ds.copied.get(original{point: s.last})
		own := earlier.heirs && (proved <= s.after.step || s.certainty != certain)
		return loaded{own, own || ds.refuted[s.last] && !copied}
	})
	return func(c descendant) Doubt {
		if len(ds.refuted) == 0 || !origins.of(c).own {
			return Doubt{}
		}
		return Doubt{Reason: reasonRefutedOrigin, Withdrawn: true, Dissent: true, through: pointOf(c)}
	}
}

// confirms reports whether both got the same result, and no host did the same suspect's work in both.
func (d Dissent) confirms(other Dissent) bool {
	apart := func(a, b *pb.Chip) bool { return a.Host != b.Host && (a.Serial == "" || a.Serial != b.Serial) }
	return pointOf(d.At) == pointOf(other.At) && d.Result == other.Result && slices.EqualFunc(d.Verifiers, other.Verifiers, apart)
}

// Dissents returns the newest dissents that have suspects and that no proof or other try has answered, oldest first.
func (j *Judge) Dissents() (open []Dissent) {
	for _, d := range j.doubts.heard {
		proved, _ := j.doubts.proved.get(d.At.Attempt)
		if proved < d.At.Step && (d.GetOfCheckpoint() || j.doubts.matched[d.At.Attempt] < d.At.Step) {
			open = append(open, d)
		}
	}
	return open
}

// LedTo reports whether the step where a dissent's difference showed is in a checkpoint's history.
func (j *Judge) LedTo(d Dissent, c Checkpoint) bool {
	return j.history.firstAmong(map[uint32]uint32{d.At.Attempt: d.At.Step}, certain).of(c.Certificate) != point{}
}

// SharedDissent is steps that a verifier differs from in a copy of a run's folder, and that the original has too.
type SharedDissent struct{ after, last point }

// DissentsBefore returns the unproved steps that a verifier differs from, up to the earliest of some points.
func (j *Judge) DissentsBefore(forks []*pb.Point) (shared []SharedDissent) {
	ds := &j.doubts
	fork := pointOf(slices.MinFunc(forks, func(a, b *pb.Point) int { return pointOf(a).compare(pointOf(b)) }))
	for _, s := range ds.dissents {
		last := slices.MinFunc([]point{s.last, fork}, point.compare)
		proved, _ := ds.proved.get(last.attempt)
		copied, _ := ds.copied.get(original{point: last})
		if s.after.compare(last) < 0 && (proved < last.step || ds.refuted[last] && !copied) {
			shared = append(shared, SharedDissent{s.after, last})
		}
	}
	return shared
}

// HeedCopies takes the present dissents of the run's copies.
func (j *Judge) HeedCopies(dissents []SharedDissent) {
	var steps spans
	for _, d := range dissents {
		steps = append(steps, span{after: d.after, last: d.last, reason: reasonRefutedInCopy})
	}
	if !slices.Equal(steps, j.doubts.inCopies) {
		j.doubts.inCopies, j.launches.everInDoubt = steps, true
		j.updateDoubts(point{})
	}
}
