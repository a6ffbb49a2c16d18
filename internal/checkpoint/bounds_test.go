package checkpoint_test

import (
	"runtime"
	"testing"

	"github.com/replayaudit/replayaudit/internal/checkpoint"
)

// The files in /proc have size 0, and /proc/self/pagemap gives hundreds of GiB. This uses a short one.
func TestNoFileIsReadPastItsCertifiedSize(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("there is no /proc")
	}
	got, err := checkpoint.Digest("/proc/version")
	if err != nil {
		t.Fatal(err)
	}
	if ofNothing := "99aa06d3014798d86001c324468d497f"; got != ofNothing {
		t.Error("a file of size 0 was read")
	}
}
