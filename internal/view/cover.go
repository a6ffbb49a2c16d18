package view

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Linux refuses an overlay on Lustre and PanFS. It makes one on GPFS, whose reads may then crash the machine.
const lustreMagic, panFSMagic, gpfsMagic = 0x0bd00bd0, 0xaad7aaea, 0x47504653

const (
	// A small file is copied, so that a script can go on with its log.
	mostCopiedBytes, mostCopiedInAllBytes = 1 << 20, 256 << 20
	// A folder with more entries stays read-only, as does the rest of so large a cache,
	// since Linux allows a namespace 100,000 mounts.
	mostEntries = 20_000
)

func takesAnOverlay(place string) bool {
	var storage unix.Statfs_t
	return unix.Statfs(place, &storage) == nil && !slices.Contains([]uint32{lustreMagic, panFSMagic, gpfsMagic}, uint32(storage.Type))
}

// cover stands in for an overlay. It puts a tmpfs on a place, in which that place's entries show, read-only.
// New files can be made there, in the folders within it that are to be open, in those on the way to them, and
// anywhere in a cache.
func cover(place string, open []string) error {
	c := covering{open: open, caches: caches()} // before the place is hidden
	real, err := unix.Open(place, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(real)
	if err := unix.Mount(source, place, "tmpfs", 0, ""); err != nil {
		return err
	}
	return c.fill(fmt.Sprintf("/proc/self/fd/%d/.", real), place)
}

type covering struct {
	open, caches []string
	entries      int
	copiedBytes  int64
}

func (c *covering) fill(real, shown string) error {
	entries, err := os.ReadDir(real)
	if err != nil || len(entries) > mostEntries {
		return bind(real, shown)
	}
	c.entries += len(entries)
	for _, entry := range entries {
		info, err := entry.Info()
		if err == nil {
			err = c.show(real+"/"+entry.Name(), filepath.Join(shown, entry.Name()), info)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // The run may be pruning.
			return err
		}
	}
	return nil
}

func (c *covering) opens(folder string) bool {
	return slices.ContainsFunc(c.open, func(each string) bool { return strings.HasPrefix(each+"/", folder+"/") }) ||
		c.entries < mostEntries && slices.ContainsFunc(c.caches, func(each string) bool { return strings.HasPrefix(folder, each+"/") })
}

func (c *covering) show(real, shown string, info fs.FileInfo) error {
	keepTime := func() error { return os.Chtimes(shown, info.ModTime(), info.ModTime()) } // It tells inputs from outputs.
	switch {
	case info.Mode()&fs.ModeSymlink != 0:
		target, err := os.Readlink(real)
		if err != nil {
			return err
		}
		written := unix.NsecToTimeval(info.ModTime().UnixNano())
		return cmp.Or(os.Symlink(target, shown), unix.Lutimes(shown, []unix.Timeval{written, written}))
	case info.IsDir() && c.opens(shown):
		return cmp.Or(os.Mkdir(shown, info.Mode().Perm()|0o700), c.fill(real, shown), ignoreReadOnly(keepTime()))
	case info.IsDir():
		return cmp.Or(os.Mkdir(shown, 0o700), bind(real, shown))
	case info.Mode().IsRegular() && info.Size() <= mostCopiedBytes && c.copiedBytes < mostCopiedInAllBytes:
		if data, err := os.ReadFile(real); err == nil {
			c.copiedBytes += int64(len(data))
			return cmp.Or(os.WriteFile(shown, data, info.Mode().Perm()), keepTime())
		}
	}
	return cmp.Or(os.WriteFile(shown, nil, 0o600), bind(real, shown))
}

// bind takes the place away again if it fails. The new mount is read-only, as all others are by now.
func bind(real, shown string) error {
	err := unix.Mount(real, shown, "", unix.MS_BIND, "")
	if err != nil {
		_ = os.Remove(shown)
	}
	return err
}

func ignoreReadOnly(err error) error {
	if errors.Is(err, unix.EROFS) {
		return nil
	}
	return err
}
