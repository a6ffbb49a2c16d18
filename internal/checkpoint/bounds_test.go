package checkpoint_test

import (
	"testing"

	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// The files in /proc have size 0, and /proc/self/pagemap gives hundreds of GiB. This uses a short one.
func TestNoFileIsReadPastItsCertifiedSize(t *testing.T) {
	whole, err := checkpoint.Digest("/proc/version")
	if err != nil {
		t.Skip(err)
	}
	err = checkpoint.Verify(&pb.Checkpoint{Path: "/proc", Files: []*pb.File{{Name: "version", Digest: whole}}})
	fixture.StillOpen(t, err == nil)
}
