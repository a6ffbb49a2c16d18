package doctor

import (
	"strings"
	"syscall"
	"testing"
)

func TestStorageWithoutLocksIsNamed(t *testing.T) {
	if got := checkLocks(t.TempDir(), syscall.Flock); got != nil {
		t.Errorf("ordinary storage gives %v", got)
	}
	got := checkLocks(t.TempDir(), func(int, int) error { return syscall.ENOSYS })
	if len(got) != 1 || got[0].Level != Warning || !strings.Contains(got[0].Text, "no file locks") {
		t.Errorf("storage without locks gives %v", got)
	}
}
