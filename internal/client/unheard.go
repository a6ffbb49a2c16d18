package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

// A run's folder may have checkpoints whose evidence is still in the hosts' spools, or was lost with the ledger.

// Point is the attempt and step of a checkpoint.
type Point struct{ Attempt, Step uint32 }

// Compare orders points by attempt, and then by step.
func (p Point) Compare(q Point) int {
	return cmp.Or(cmp.Compare(p.Attempt, q.Attempt), cmp.Compare(p.Step, q.Step))
}

// CheckpointsAfter returns the checkpoints that a run's folder shows from after a point, oldest first.
func CheckpointsAfter(folder string, after Point) []Point {
	points, _ := checkpointsAfter(folder, after)
	return points
}

func checkpointsAfter(folder string, after Point) (points []Point, unread error) {
	if folder == "" {
		return nil, nil
	}
	own, err1 := storage.List(folder)
	trails, err2 := storage.List(storage.Join(folder, "trails"))
	for _, name := range append(own, trails...) {
		var p Point
		if _, err := fmt.Sscanf(name, "attempt-%d-step-%d", &p.Attempt, &p.Step); err == nil && p.Compare(after) > 0 {
			points = append(points, p)
		}
	}
	slices.SortFunc(points, Point.Compare)
	return slices.Compact(points), errors.Join(err1, err2)
}

// Ungraded returns the checkpoints in a run's folder that come after all the listed ones with a final grade.
func Ungraded(folder string, listed []*api.CheckpointStatus) []Point {
	return CheckpointsAfter(folder, newestGraded(listed))
}

func newestGraded(listed []*api.CheckpointStatus) (newest Point) {
	for _, c := range listed {
		if p := (Point{c.Attempt, c.Step}); c.Grade != pb.Grade_pending && p.Compare(newest) > 0 {
			newest = p
		}
	}
	return newest
}

// CheckStepZero returns an error if an answer of step 0 would give up work that the service knows nothing of. One
// such checkpoint is no sign of that: the job may have been killed as it wrote it, unless it has trained on.
//
// Nor may it give up unproved work, if only clean checkpoints are accepted. A node of release 0.3 offers that.
func CheckStepZero(folder string, accept pb.Grade, answer *api.NewestCleanResponse, list func() (*api.CheckpointsResponse, error)) error {
	if !answer.GetAvailable() || answer.Step > 0 {
		return nil
	}
	listed, err := list()
	if err != nil {
		return err
	}
	for _, c := range listed.Checkpoints {
		if accept == pb.Grade_clean && c.Available && c.Grade != pb.Grade_clean && c.Step > 0 && c.Attempt >= answer.Attempt {
			return fmt.Errorf("no checkpoint after step 0 is clean, and that of step %d is only %s. Verify it, or give --accept %[2]s", c.Step, c.Grade)
		}
	}
	later, err1 := checkpointsAfter(folder, newestGraded(listed.Checkpoints))
	later = slices.DeleteFunc(later, func(p Point) bool { return p.Step == 0 })
	// Restarts from step 0 may each have been killed at their first checkpoint.
	passed, err2 := storage.List(storage.Join(folder, "trained-past"))
	if err := errors.Join(err1, err2); errors.Is(err, storage.ErrStore) {
		return fmt.Errorf("the service has certified nothing usable after step 0, and the run's folder may have later work: %w", err)
	}
	if !slices.ContainsFunc(later, func(p Point) bool {
		return p.Step != later[0].Step || slices.Contains(passed, fmt.Sprintf("attempt-%d-step-%d", p.Attempt, p.Step))
	}) {
		return nil
	}
	last := later[len(later)-1]
	return fmt.Errorf("the service has certified nothing usable after step 0, but %s has checkpoints up to step %d of attempt %d. "+
		"Let the hosts' agents deliver their evidence. If that is lost, as after a restore, give the job a path yourself", folder, last.Step, last.Attempt)
}
