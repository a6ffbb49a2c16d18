package checkpoint

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestRanksFilesAreLookedAtAgainOnlyIfTheirFolderChangesOrThePassIsOld(t *testing.T) {
	c, text := &pb.Checkpoint{Path: t.TempDir()}, fmt.Sprintf(`{"ranks": %d, "size_bytes": %[1]d}`, fewListed)
	write := func(name, text string) error { return os.WriteFile(filepath.Join(c.Path, name), []byte(text), 0o600) }
	err := errors.Join(write(manifest, text), write(".metadata", ""))
	for rank := range fewListed {
		err = errors.Join(err, write(fmt.Sprintf("__%d_0.distcp", rank), "x"))
	}
	digest, _ := Digest(filepath.Join(c.Path, manifest))
	c.Files = []*pb.File{{Name: manifest, SizeBytes: uint64(len(text)), Digest: digest}}
	time.Sleep(2 * clockTick)
	var last listedPass
	expect := func(when string, change error, found bool) {
		t.Helper()
		if _, err := statFiles(c, &last); change != nil || (err != nil) != found {
			t.Fatalf("%s (%v), it finds %v", when, change, err)
		}
		last.validUntil = last.validUntil.Add(time.Hour)
	}
	expect("at first", err, false)
	expect("just after a file was cut short", write("__7_0.distcp", ""), false)
	last.validUntil = time.Now()
	expect("once the pass is old", nil, true)
	expect("once the file is mended", write("__7_0.distcp", "x"), false)
	expect("just after a file was deleted", os.Remove(filepath.Join(c.Path, "__9_0.distcp")), true)
}
