package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// unsynced reports whether a file has dirty pages. It needs Linux 6.5 or later, and is false before that.
func unsynced(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var pages unix.Cachestat_t
	return unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0) == nil && pages.Dirty > 0
}

func swap(a, b string) error {
	return unix.Renameat2(unix.AT_FDCWD, a, unix.AT_FDCWD, b, unix.RENAME_EXCHANGE)
}
