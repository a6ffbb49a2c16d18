package checkpoint_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/fixture"
	"github.com/replayaudit/replayaudit/internal/pb"
)

func ofRanks(t *testing.T, ranks int) *pb.Checkpoint {
	c := fixture.Checkpoint(t, t.TempDir(), 1)
	write := func(name, text string) {
		fixture.Must(t, os.WriteFile(filepath.Join(c.Path, name), []byte(text), 0o666))
	}
	write(".metadata", "x")
	for rank := range ranks {
		write(fmt.Sprintf("__%d_0.distcp", rank), "x")
	}
	manifest := fmt.Sprintf(`{"ranks": %d, "size_bytes": %d}`, ranks, ranks+1)
	write("manifest.json", manifest)
	digest, err := checkpoint.Digest(filepath.Join(c.Path, "manifest.json"))
	fixture.Must(t, err)
	c.Files = []*pb.File{{Name: "manifest.json", SizeBytes: uint64(len(manifest)), Digest: digest}}
	return c
}

func TestARestartLeavesTheSizesOfManyFilesToItsRanksButMissesNoFile(t *testing.T) {
	for ranks, leavesSizes := range map[int]bool{100: false, 300: true} {
		c := ofRanks(t, ranks)
		shard := filepath.Join(c.Path, "__77_0.distcp")
		fixture.Must(t, checkpoint.VerifyForAJob(c))
		fixture.Must(t, os.Truncate(shard, 0))
		if checkpoint.Verify(c) == nil || (checkpoint.VerifyForAJob(c) == nil) != leavesSizes {
			t.Errorf("%d ranks, with a torn shard: %v, and for a job %v", ranks, checkpoint.Verify(c), checkpoint.VerifyForAJob(c))
		}
		fixture.Must(t, os.Remove(shard))
		for _, kind := range []string{"no file", "a broken link"} {
			if err := checkpoint.VerifyForAJob(c); err == nil || !strings.Contains(err.Error(), "__77_0.distcp is missing") {
				t.Errorf("%d ranks, with %s: %v", ranks, kind, err)
			}
			_ = os.Symlink("nowhere", shard)
		}
	}
}
