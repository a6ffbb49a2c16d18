package view

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// mostFolders bounds the search beneath each place, which may be a whole project's storage.
const mostFolders = 1000

// foreignFolders returns the permissions of other users' and groups' folders, above the places and in them.
//
// An overlay copies each folder above a write, with its owner and group. A user namespace knows only one of each,
// so that fails with EOVERFLOW, unless the overlay has been given a folder of that name.
func foreignFolders(places []string) map[string]fs.FileMode {
	found := map[string]fs.FileMode{}
	note := func(folder string) bool {
		info, err := os.Lstat(folder)
		if err != nil {
			return false
		}
		ids := info.Sys().(*syscall.Stat_t)
		isForeign := int(ids.Uid) != os.Geteuid() || int(ids.Gid) != os.Getegid()
		if isForeign {
			found[folder] = info.Mode().Perm()
		}
		return isForeign
	}
	for _, place := range places {
		for above := filepath.Dir(place); above != "/"; above = filepath.Dir(above) {
			note(above)
		}
		for queue, next := []string{place}, 0; next < min(len(queue), mostFolders); next++ {
			if !note(queue[next]) || len(queue) >= mostFolders {
				continue
			}
			entries, _ := os.ReadDir(queue[next]) // Nobody writes where they cannot read.
			for _, entry := range entries {
				if entry.IsDir() {
					queue = append(queue, filepath.Join(queue[next], entry.Name()))
				}
			}
		}
	}
	return found
}
