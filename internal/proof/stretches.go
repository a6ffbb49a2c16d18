package proof

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/replayaudit/replayaudit/internal/api"
)

// stretch, in a proof's folder, has a Stretch.
const stretch = "stretch"

// Stretch is the first part of a proof's steps in which the run kept its number of ranks.
type Stretch struct {
	// End is the checkpoint that ends it.
	End *api.CheckpointStatus
	// Ranks is the run's number in it, and Started that of the job which has refused.
	Ranks, Started int
}

// Stretch reports whether the job has refused since the run had another number of ranks, on some or all of its way.
// It does not if a proof of that stretch would change nothing.
func (f *Folder) Stretch() (s Stretch, asked bool) {
	var attempt, step uint32
	text, _ := f.run.read(f.name, stretch) // Without it, the job's refusal stands.
	if _, err := fmt.Sscan(string(text), &attempt, &step, &s.Ranks, &s.Started); err != nil || s.Ranks < 1 || s.Started < 1 {
		return s, false
	}
	isThere := func(c *api.CheckpointStatus) bool { return c.Attempt == attempt && c.Step == step }
	// A loop's checkpoint needs only its step logs, so it may have been pruned or be too old to be listed.
	s.End = &api.CheckpointStatus{Attempt: attempt, Step: step, Path: filepath.Join(f.run.Folder, fmt.Sprintf("attempt-%d-step-%d", attempt, step))}
	for _, c := range f.run.Checkpoints {
		if isThere(c) && nameOf(c) == (name{}) {
			if s.End = c; f.run.isOnDisk(c) {
				break
			}
		}
	}
	isTarget := f.name.attempt == int(attempt) && f.name.step == int(step)
	return s, isTarget || !slices.ContainsFunc(f.run.Usable(), isThere)
}
