package judge

import (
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
	if _, known := ds.refuted.get(pointOf(d.At)); d.Dissent.GetOfCheckpoint() && !known {
		return true
	}
	return !ds.dissents.cover(dissentSpan(d)) || len(d.Dissent.GetSuspects()) > 0 && !slices.ContainsFunc(ds.heard, same)
}

func (ds *doubts) recordDissent(d *pb.Doubt, time *timestamppb.Timestamp) {
	dissent, steps := Dissent{Dissent: d.Dissent, At: d.At, Time: time}, dissentSpan(d)
	ds.dissents = ds.dissents.with(steps)
	if dissent.GetOfCheckpoint() {
		ds.refuted.put(pointOf(d.At), true)
	}
	if len(dissent.GetSuspects()) > 0 {
		dissent.Confirmed = slices.ContainsFunc(ds.heard, dissent.confirms)
		ds.heard = append(ds.heard[max(0, len(ds.heard)+1-maxSpans):], dissent)
	}
}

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
func (ds *doubts) orUncompared(doubt Doubt, c *pb.Certificate, in inDoubt) Doubt {
	if copied, _ := ds.copied.get(originalOf(c)); len(ds.frameworkCopies) == 0 || copied || doubt.Withdrawn {
		return doubt
	}
	steps, left := ancestry(c), Doubt{}
	for i, last := range slices.Backward(steps) {
		after := point{attempt: last.attempt}
		if i > 0 {
			after.step = steps[i-1].step
		}
		n, found := slices.BinarySearchFunc(ds.frameworkCopies, last, point.compare)
		if found && last != pointOf(c) { // A copy at its own point is of another save.
			n++
		}
		hasCopy := n > 0 && ds.frameworkCopies[n-1].attempt == last.attempt
		if hasCopy {
			after = later(after, ds.frameworkCopies[n-1])
		}
		if after.step < last.step {
			left = worse(in.between(after, last), left)
		}
		if hasCopy {
			break
		}
	}
	if left.Reason == "" || doubt.Reason != "" && !left.Withdrawn {
		return doubt
	}
	proved, _ := ds.proved.get(c.Attempt)
	left.Reason, left.overtaken = left.Reason+reasonUncompared, proved >= c.Step
	return left
}

func (ds *doubts) isRefuted(c *pb.Certificate) bool {
	refuted, _ := ds.refuted.get(pointOf(c))
	copied, _ := ds.copied.get(originalOf(c))
	return refuted && !copied
}

// refutedOrigin returns the doubt about a state whose job has loaded a refuted checkpoint, and is not proved since.
func (ds *doubts) refutedOrigin(ancestry []point) Doubt {
	for i := len(ancestry) - 1; i > 0; i-- {
		origin := ancestry[i-1]
		if proved, _ := ds.proved.get(ancestry[i].attempt); proved > origin.step {
			break
		}
		refuted, _ := ds.refuted.get(origin)
		if copied, _ := ds.copied.get(original{point: origin}); refuted && !copied {
			return Doubt{Reason: reasonRefutedOrigin, Withdrawn: true, Dissent: true, through: ancestry[len(ancestry)-1]}
		}
	}
	return Doubt{}
}

// confirms reports whether both got the same result, and no host did the same suspect's work in both.
func (d Dissent) confirms(other Dissent) bool {
	apart := func(a, b *pb.Chip) bool { return a.Host != b.Host && (a.Serial == "" || a.Serial != b.Serial) }
	return pointOf(d.At) == pointOf(other.At) && d.Result == other.Result && slices.EqualFunc(d.Verifiers, other.Verifiers, apart)
}

// Dissents returns the newest dissents that have suspects and that no proof has answered, oldest first.
func (j *Judge) Dissents() []Dissent {
	return slices.DeleteFunc(slices.Clone(j.doubts.heard), func(d Dissent) bool {
		proved, _ := j.doubts.proved.get(d.At.Attempt)
		return proved >= d.At.Step
	})
}

// LedTo reports whether the step where the difference showed is in a checkpoint's history.
func (d Dissent) LedTo(c Checkpoint) bool {
	return slices.ContainsFunc(ancestry(c.Certificate), func(last point) bool { return last.attempt == d.At.Attempt && last.step >= d.At.Step })
}
