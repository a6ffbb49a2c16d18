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

// isFrameworksCopy goes by the path of a clean checkpoint: a framework's lies inside its proof's folder.
func isFrameworksCopy(c *pb.Certificate) bool {
	return !strings.Contains(path.Base(c.Path), "-verified") && strings.Contains(path.Base(path.Dir(c.Path)), "-verified")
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
	return pointOf(d.At).ledTo(ancestry(c.Certificate))
}

// ledTo goes by the ancestors that a state lists.
func (p point) ledTo(ancestry []point) bool {
	return slices.ContainsFunc(ancestry, func(last point) bool { return last.attempt == p.attempt && last.step >= p.step })
}
