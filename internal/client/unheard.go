package client

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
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

// pointsIn returns the checkpoints that the entries of a folder are named after. The folder need not exist.
func pointsIn(folder string) (points []Point, err error) {
	entries, err := storage.List(folder)
	if err != nil && !storage.IsAbsent(err) {
		return nil, fmt.Errorf("the run's checkpoints cannot be listed: %w", err)
	}
	for _, entry := range entries {
		var p Point
		if _, err := fmt.Sscanf(entry.Name(), "attempt-%d-step-%d", &p.Attempt, &p.Step); err == nil {
			points = append(points, p)
		}
	}
	return points, nil
}

// CheckpointsAfter returns the checkpoints that a run's folder shows from after a point, oldest first.
func CheckpointsAfter(folder string, after Point) ([]Point, error) {
	if folder == "" {
		return nil, nil
	}
	own, err1 := pointsIn(folder)
	trails, err2 := pointsIn(filepath.Join(folder, "trails"))
	points := slices.DeleteFunc(append(own, trails...), func(p Point) bool { return p.Compare(after) <= 0 })
	slices.SortFunc(points, Point.Compare)
	return slices.Compact(points), cmp.Or(err1, err2)
}

// ListUngraded returns the checkpoints in a run's folder that come after all the listed ones with a final grade.
func ListUngraded(folder string, listed []*api.CheckpointStatus) ([]Point, error) {
	var newest Point
	for _, c := range listed {
		if p := (Point{c.Attempt, c.Step}); c.Grade != pb.Grade_pending && p.Compare(newest) > 0 {
			newest = p
		}
	}
	return CheckpointsAfter(folder, newest)
}

// ErrStaleListing is CheckStepZero's error if it cannot tell.
var ErrStaleListing = errors.New("the service cannot tell now whether there is a checkpoint after step 0")

// CheckStepZero returns an error if an answer of step 0 would give up work that the service knows nothing of. One
// such checkpoint is a sign of that only if the folder says that it was reported: the job may have been killed as it wrote it.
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
	if listed.Stale {
		return ErrStaleListing
	}
	for _, c := range listed.Checkpoints {
		if accept == pb.Grade_clean && c.Available && c.Grade != pb.Grade_clean && c.Step > 0 && c.Attempt >= answer.Attempt {
			return fmt.Errorf("no checkpoint after step 0 is clean, and that of step %d is only %s. Verify it, or give --accept %[2]s", c.Step, c.Grade)
		}
	}
	later, err := ListUngraded(folder, listed.Checkpoints)
	if err != nil {
		return err
	}
	later = slices.DeleteFunc(later, func(p Point) bool { return p.Step == 0 })
	if len(later) == 0 {
		return nil
	}
	reported, err := storage.ReadFile(filepath.Join(folder, "reported"))
	if err != nil && !storage.IsAbsent(err) {
		return fmt.Errorf("cannot tell which checkpoints were reported: %w", err)
	}
	// Restarts from step 0 may each have been killed at their first checkpoint.
	if !slices.ContainsFunc(later, func(p Point) bool {
		return p.Step != later[0].Step || string(reported) == fmt.Sprint(p.Attempt, p.Step)
	}) {
		return nil
	}
	last := later[len(later)-1]
	return fmt.Errorf("the service has certified nothing usable after step 0, but %s has checkpoints up to step %d of attempt %d. "+
		"Let the hosts' agents deliver their evidence. If that is lost, as after a restore, give the job a path yourself", folder, last.Step, last.Attempt)
}
