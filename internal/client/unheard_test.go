package client

import (
	"testing"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// A node of release 0.3 gives step 0 as the newest clean checkpoint, however much unproved work follows it.
func TestStepZeroIsNotTakenInPlaceOfUnprovedWorkThoughANodeOffersIt(t *testing.T) {
	offer := &api.NewestCleanResponse{Available: true, Attempt: 2, Grade: pb.Grade_clean}
	for name, test := range map[string]struct {
		accept  pb.Grade
		other   *api.CheckpointStatus
		refused bool
	}{
		"unproved work":            {pb.Grade_clean, &api.CheckpointStatus{Attempt: 2, Step: 10, Grade: pb.Grade_screened, Available: true}, true},
		"tainted work":             {pb.Grade_clean, &api.CheckpointStatus{Attempt: 2, Step: 10, Grade: pb.Grade_tainted}, false},
		"earlier training":         {pb.Grade_clean, &api.CheckpointStatus{Attempt: 1, Step: 10, Grade: pb.Grade_screened, Available: true}, false},
		"accepted but unread here": {pb.Grade_screened, &api.CheckpointStatus{Attempt: 2, Step: 10, Grade: pb.Grade_screened, Available: true}, false},
	} {
		err := CheckStepZero(t.TempDir(), test.accept, offer, func() (*api.CheckpointsResponse, error) {
			return &api.CheckpointsResponse{Checkpoints: []*api.CheckpointStatus{test.other}}, nil
		})
		if (err != nil) != test.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}
