package disk

import (
	"fmt"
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

// Hang makes every access to a folder block until undo is called, as when its file server is gone. It mounts a FUSE
// file system there that never answers. The calls that were waiting then fail.
func Hang(folder string) (undo func(), err error) {
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("it needs /dev/fuse: %w", err)
	}
	options := fmt.Sprintf("fd=%d,rootmode=40000,user_id=%d,group_id=%d", device, os.Getuid(), os.Getgid())
	if err := unix.Mount("replayaudit-drill", folder, "fuse", unix.MS_NOSUID|unix.MS_NODEV, options); err != nil {
		unix.Close(device)
		return nil, fmt.Errorf("it cannot mount (%w); put 'unshare -rm' in front of the drill", err)
	}
	return func() {
		_ = unix.Unmount(folder, unix.MNT_DETACH) // If that fails, the folder gives errors from now on, which shows.
		unix.Close(device)
	}, nil
}
