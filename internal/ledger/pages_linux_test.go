package ledger

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func TestReleasedPagesLeaveMemoryAndCanBeReadAgain(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	l, err := Open(t.Context(), Config{Dir: dir, Log: onlyErrors})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	eventually(t, "the ledger is ready", func() bool { return l.Status().Ready })
	const sizeKiB = releaseEveryBytes >> 10 / 2 // Too little for the node to release it unasked.
	if _, err := l.Append(t.Context(), "stream", Head{}, make([]byte, sizeKiB<<10)); err != nil {
		t.Fatal(err)
	}
	residentKiB := func() (kiB int) {
		maps, _ := os.ReadFile("/proc/self/smaps")
		_, mapping, _ := strings.Cut(string(maps), dir)
		_, rss, _ := strings.Cut(mapping, "\nRss:")
		fmt.Sscan(rss, &kiB)
		return kiB
	}
	// etcd serves its last writes from memory, even after their commit, until there is another.
	l.runningMember().etcd.Server().Backend().ForceCommit()
	mustAppend(t, l, "other", Head{}, nil)
	l.runningMember().releasePages() // what is mapped from here on, a read has mapped
	eventually(t, "a release takes out what a read has mapped", func() bool {
		l.Read(t.Context(), "stream", 1, 1)
		before := residentKiB()
		l.runningMember().releasePages()
		return residentKiB() < before-sizeKiB/2
	})
	if page, err := l.Read(t.Context(), "stream", 1, 1); err != nil || len(page) != 1 || len(page[0].Data) != sizeKiB<<10 {
		t.Errorf("afterwards %d entries can be read: %v", len(page), err)
	}
}
