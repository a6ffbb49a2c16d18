// Package choice picks among a run's checkpoints: where it resumes, in resume.go, and which its retention must keep, in
// pins.go. Both are pure functions of the same standings, taken at one moment, and of what is known of the files.
package choice

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/pb/factpb"
)

const (
	// MaxUnfinished is how many checkpoints that are slow to check end a search. Otherwise it would have the node read
	// every checkpoint at once.
	MaxUnfinished = 3
	// MaxLost bounds an Offer's Lost.
	MaxLost = 16

	recentCheckpoints = 100
)

// Run is all that a choice rests on.
type Run struct {
	*judge.View
	// Start is the job's newest.
	Start *factpb.Start
	// ProblemOf returns what was last found wrong with a checkpoint's files.
	ProblemOf func(judge.Checkpoint) error
}

// Offer is a checkpoint to resume from, if it is Available. If not, Problem says why, and the checkpoint is the newest
// that was considered, or has no certificate.
type Offer struct {
	judge.Checkpoint
	Available bool
	Problem   string
	// Lost are the newer ones whose files cannot be used.
	Lost []Lost
	// Stale says that a newer one may prove usable in a moment.
	Stale bool
}

// Lost is a checkpoint, and what is wrong with its files.
type Lost struct {
	judge.Checkpoint
	Problem error
}

func isAfter(a, b interface {
	GetAttempt() uint32
	GetStep() uint32
}) bool {
	return cmp.Or(cmp.Compare(a.GetAttempt(), b.GetAttempt()), cmp.Compare(a.GetStep(), b.GetStep())) > 0
}

// Resume decides where a run resumes, for every kind of job and every command.
//
// Only a clean checkpoint is recommended, since every screen misses some errors. If only those are accepted, a newer
// one of a lesser grade is given beside it, as unproved.
func (r Run) Resume(request *api.NewestCleanRequest) (offer, unproved Offer) {
	accept, training := cmp.Or(request.GetAccept(), pb.Grade_clean), r.presentTraining()
	offer = r.choose(judge.Tolerance{Doubtful: request.GetAcceptDoubtful(), FirstAttempt: training}, accept, request)
	if d := r.Doubtful(); request.GetAcceptDoubtful() && request.AcceptReplayable && d.ReplaysSuffice && d.Newest.Doubt.Withdrawn {
		if newest := r.Newest(judge.Tolerance{Withdrawn: true, FirstAttempt: training}, accept, request); newest.Available && newest.Path == d.Newest.Path {
			offer = newest
		}
	}
	if accept == pb.Grade_clean {
		unproved = r.unprovedAfter(offer, judge.Tolerance{FirstAttempt: training}, request.GetUnusable())
	}
	return offer, unproved
}

// choose gives a checkpoint in doubt only if that is accepted, and a withdrawn one only as the last resort. Step 0 is
// not given in their place, nor as clean in place of unproved work, because discarding a run's work is for a person to
// decide.
func (r Run) choose(t judge.Tolerance, accept pb.Grade, request *api.NewestCleanRequest) Offer {
	o, held := r.Newest(t, accept, request), r.Doubtful()
	switch {
	case accept == pb.Grade_clean && o.Available && o.Step == 0 && r.hasUnproved(t, o):
		// It is still described, as its certificate stands. An empty path would say that the run has none.
		o.Available, o.Problem = false, "no checkpoint after step 0 is clean and usable"
	case held.Checkpoints == 0, o.Available && (o.Step > 0 || !isAfter(held.Newest, o)):
	case t.Doubtful && request.AcceptWithdrawn:
		t.Withdrawn = true
		last := r.Newest(t, accept, request)
		last.Stale = last.Stale || o.Stale
		return last
	case !t.Doubtful && o.Available:
		problem := fmt.Sprintf("no checkpoint after step 0 has grade %s or better and is usable, and neither doubtful nor withdrawn", accept)
		return Offer{Stale: o.Stale, Lost: o.Lost, Problem: problem}
	}
	return o
}

// presentTraining returns the first attempt of the training whose files are the newest, if the run was ever started
// again from step 0. Earlier training is no substitute for it, whatever its grade: it may be of another experiment.
// But a start that is newer than those files may have gone back to it.
func (r Run) presentTraining() (first uint32) {
	if !r.BeganAgain {
		return 0
	}
	found := false
	for c := range r.Tolerable(judge.AnyDoubt, pb.Grade_sampled) {
		if noted := c.FirstAttempt() == r.Start.GetTrainingBegan(); (noted || !found) && r.ProblemOf(c) == nil {
			if first, found = c.FirstAttempt(), true; noted || c.Attempt >= r.Start.GetAttempt() {
				break
			}
		}
	}
	return first
}

// Newest finds the newest usable checkpoint of grade accept or better, skipping those that the request, which may be
// nil, calls unusable.
func (r Run) Newest(t judge.Tolerance, accept pb.Grade, request *api.NewestCleanRequest) (o Offer) {
	unusable, hashing := map[string]error{}, 0
	for _, check := range request.GetUnusable() {
		unusable[check.Id] = errors.New(check.Problem)
	}
	for c := range r.Tolerable(t, accept) {
		if twin := r.inPlace(t, c); unusable[twin.FolderID] == nil {
			c = twin
		}
		err := unusable[c.FolderID]
		if err == nil {
			if err = r.ProblemOf(c); err != nil && request.GetRecheck() {
				err, o.Problem = nil, err.Error()
			}
		}
		if err == nil {
			o.Checkpoint, o.Available = c, true
			return o
		}
		if len(o.Lost) < MaxLost {
			o.Lost = append(o.Lost, Lost{c, err})
		}
		if errors.Is(err, checkpoint.ErrHashing) {
			if o.Stale, hashing = true, hashing+1; hashing == MaxUnfinished {
				break
			}
		}
	}
	if len(o.Lost) == 0 {
		return Offer{Problem: r.whyNone(t, accept)}
	}
	o.Checkpoint, o.Problem = o.Lost[0].Checkpoint, fmt.Sprintf("no checkpoint of grade %s or better is usable; in the newest, %s", accept, o.Lost[0].Problem)
	return o
}

func (r Run) whyNone(t judge.Tolerance, accept pb.Grade) string {
	problem := fmt.Sprintf("no checkpoint has grade %s or better", accept)
	if r.Disputes > 0 {
		problem += " and is not disputed"
	}
	if held := r.Doubtful(); !t.Doubtful && held.Checkpoints > 0 {
		problem += " and is neither doubtful nor withdrawn"
	} else if !t.Withdrawn && held.Withdrawn > 0 {
		problem += " and is not withdrawn"
	}
	for c := range r.Tolerable(t, pb.Grade_sampled) {
		return problem + fmt.Sprintf("; the newest certified one, at step %d, is only %s", c.Step, c.Grade)
	}
	return problem
}

// inPlace returns c or, if that was moved aside, a usable checkpoint of the same state that still lies where
// its framework wrote it, and where the framework's own tools look.
func (r Run) inPlace(t judge.Tolerance, c judge.Checkpoint) judge.Checkpoint {
	if !checkpoint.IsMoved(c.Path) {
		return c
	}
	for twin := range r.Tolerable(t, c.Grade) {
		if isAfter(c, twin) {
			break
		}
		// One of the same name is the place that c has left.
		stays := !checkpoint.IsMoved(twin.Path) && path.Base(twin.Path) != path.Base(c.Path)
		if stays && !isAfter(twin, c) && twin.State == c.State && twin.Grade == c.Grade && r.ProblemOf(twin) == nil {
			return twin
		}
	}
	return c
}

// unprovedAfter looks for the newest usable screened checkpoint, or else sampled one, that is in no doubt and newer
// than the recommended one. One of step 0 has no step that could have lowered its grade, so it is the last choice.
func (r Run) unprovedAfter(recommended Offer, t judge.Tolerance, unusable []*api.FileCheck) (found Offer) {
	if !r.hasUnproved(t, recommended) {
		return found
	}
	for _, grade := range []pb.Grade{pb.Grade_screened, pb.Grade_sampled} {
		o := r.Newest(t, grade, &api.NewestCleanRequest{Unusable: unusable})
		o.Lost = slices.DeleteFunc(o.Lost, func(lost Lost) bool { return lost.Grade == pb.Grade_clean })
		if o.Available = o.Available && o.Grade != pb.Grade_clean && (o.Step > 0 || r.Doubtful().Checkpoints == 0); o.Available && o.Step > 0 {
			return o
		}
		if !found.Available {
			found = o
		}
	}
	return found
}

// hasUnproved reports whether a checkpoint of a lesser grade is newer than the recommended one, whatever its files.
func (r Run) hasUnproved(t judge.Tolerance, recommended Offer) bool {
	for c := range r.Tolerable(t, pb.Grade_sampled) {
		if recommended.Available && !isAfter(c, recommended) {
			break
		}
		if c.Grade != pb.Grade_clean {
			return true
		}
	}
	return false
}

// RivalOf detects two jobs training under one run. It returns a recent checkpoint of an older attempt that is
// further along than the offer and was certified after it, or nil. One that was moved aside does not count, since the
// job that moves it has it certified again.
func (r Run) RivalOf(o Offer) *pb.Certificate {
	if !o.Available {
		return nil
	}
	looked := 0
	for other := range r.Tolerable(judge.NotWithdrawn, o.Grade) {
		if other.Attempt < o.Attempt && other.Step > o.Step && other.Seq > o.Seq && !checkpoint.IsMoved(other.Path) {
			return other.Certificate
		}
		if looked++; looked == recentCheckpoints {
			break
		}
	}
	return nil
}
