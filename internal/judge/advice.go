package judge

import (
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// Advice says which of the checkpoints in doubt are worth a proof. None is that another host has failed to reproduce,
// so whoever follows the advice again and again comes to an end.
type Advice struct {
	// Targets has the best first.
	Targets []Checkpoint
	// Failed says that the newest in doubt has a step, or contents, that another host did not reproduce.
	Failed bool
	// HasOther says that some trained checkpoint is in no doubt.
	HasOther bool
}

// Advise lists a limited number of targets, given what Doubtful has returned for the same notes.
func (j *Judge) Advise(sum Doubtful, limit int, noted ...Note) (a Advice) {
	ds, none := &j.doubts, overlapsOf(nil)
	differing := overlapsOf(slices.Concat(ds.dissents, ds.inCopies, ds.lookBacks.differed))
	doubtOf, evenIfClean := j.doubtsGiven(inDoubt{missed: none, open: none, named: none, dissents: differing}, nil), j.doubtsEvenIfClean()
	failed := func(c Checkpoint) bool { return doubtOf(&c).Dissent }
	if a.Failed = failed(sum.Newest); !a.Failed {
		a.Targets = append(a.Targets, sum.ToProve)
	}
	// Those between ToProve and Newest clear as much as ToProve does, so they come first.
	for c := range j.Tolerable(Tolerance{Withdrawn: true, Noted: noted}, pb.Grade_sampled) {
		switch {
		case c.Step == 0:
		case c.Doubt.Reason == "":
			a.HasOther = true
		case len(a.Targets) < limit && !c.Doubt.overtaken && !failed(c) && evenIfClean(c) == "":
			a.Targets = append(a.Targets, c)
		}
		if a.HasOther && (len(a.Targets) == limit || c.Grade == pb.Grade_clean) {
			break
		}
	}
	a.Targets = slices.DeleteFunc(a.Targets, failed)
	return a
}
