// Package view gives a verifier a private view of the files, so that its command cannot change the run's.
//
// A training script saves, prunes and logs wherever it likes. So in the view, which is a mount namespace, every
// file system is read-only. The usual places to write get an overlay, whose changes are kept in memory and then
// lost; see cover.go for storage that takes none. Only the proof's own folder and the spools are real.
// It guards against accidents, not against an attacker.
package view

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/replayaudit/replayaudit/internal/storage"
)

// source marks the view's mounts. The library looks for it, to know that it is in one.
const source = "replayaudit-view"

// Places are the folders that a view is made for.
type Places struct {
	// Run is the run's folder, and Output the one that holds the checkpoint to prove.
	Run, Output string
	// Proofs are the folders that the proof may take, if there is one yet.
	Proofs []string
}

// Inside reports whether this process is in a view.
func Inside() bool {
	mounts, _ := os.ReadFile("/proc/self/mounts")
	return strings.Contains(string(mounts), "\n"+source+" ")
}

// MayMount has a process that is not root's start in a user namespace, where it may call Exec.
func MayMount(attr *syscall.SysProcAttr) {
	if uid, gid := os.Geteuid(), os.Getegid(); uid != 0 {
		attr.Cloneflags |= unix.CLONE_NEWUSER
		attr.UidMappings = []syscall.SysProcIDMap{{ContainerID: uid, HostID: uid, Size: 1}}
		attr.GidMappings = []syscall.SysProcIDMap{{ContainerID: gid, HostID: gid, Size: 1}}
		attr.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_SYS_CHROOT, unix.CAP_DAC_OVERRIDE, unix.CAP_FOWNER, unix.CAP_CHOWN}
	}
}

// Exec replaces this process with the command, in a new view. It returns only if it fails.
func Exec(p Places, command []string) error {
	for _, spool := range existing(spools(p.Run)) {
		if folder := p.within(spool); folder != "" {
			return fmt.Errorf("a verifier writes in the spool, which holds %s; give REPLAYAUDIT_SPOOL a folder of its own", folder)
		}
	}
	runtime.LockOSThread() // The namespace is this thread's alone, and the command inherits it.
	if err := enter(p, command); err != nil {
		return fmt.Errorf("to protect the run's files, a verifier needs Linux 5.12, and leave to make a mount namespace: %w", err)
	}
	program, err := exec.LookPath(command[0])
	if err != nil {
		return err
	}
	return syscall.Exec(program, command, os.Environ())
}

func enter(p Places, command []string) error {
	here, err := os.Getwd()
	if err != nil {
		return err
	}
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return err
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return err
	}
	places, err := scratchPlaces(p, here)
	if err != nil {
		return err
	}
	trees := map[string]int{}
	for _, path := range existing(slices.Concat(spools(p.Run), p.scriptsSpools(), channels(command), p.Proofs)) {
		if trees[path], err = unix.OpenTree(unix.AT_FDCWD, path, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	if err := unix.MountSetattr(unix.AT_FDCWD, "/", unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}); err != nil {
		return err
	}
	for _, devices := range []string{"/dev", "/proc"} {
		// This fails if one beneath it was read-only to begin with, and must stay so.
		writable := &unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_RDONLY}
		if unix.MountSetattr(unix.AT_FDCWD, devices, unix.AT_RECURSIVE, writable) != nil {
			_ = unix.MountSetattr(unix.AT_FDCWD, devices, 0, writable)
			_ = unix.MountSetattr(unix.AT_FDCWD, filepath.Join(devices, "shm"), 0, writable)
		}
	}
	usual := p.usual(here)
	foreign := foreignFolders(usual)
	for _, place := range places {
		err := error(unix.EINVAL)
		if takesAnOverlay(place) {
			err = overlay(place, foreign)
		}
		if errors.Is(err, unix.EINVAL) {
			err = cover(place, usual)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", place, err)
		}
	}
	if len(places) == 0 {
		return fmt.Errorf("%s cannot be given an overlay", p.Run)
	}
	for path, tree := range trees {
		if err := unix.MoveMount(tree, "", unix.AT_FDCWD, path, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return os.Chdir(here)
}

// usual returns the folders where a script may be expected to write.
func (p Places) usual(here string) []string {
	return existing(append([]string{p.Run, filepath.Dir(p.Run), p.Output, here, os.TempDir(), os.Getenv("HOME")}, caches()...))
}

// caches returns the folders in which libraries take locks and build things, at any depth.
func caches() (folders []string) {
	for _, name := range []string{"TORCH_EXTENSIONS_DIR", "TORCHINDUCTOR_CACHE_DIR", "TRITON_CACHE_DIR", "HF_HOME", "HF_DATASETS_CACHE"} {
		folders = append(folders, os.Getenv(name))
	}
	for _, name := range []string{".cache/huggingface", ".cache/torch_extensions", ".triton"} {
		folders = append(folders, filepath.Join(cmp.Or(os.Getenv("HOME"), "/"), name))
	}
	return existing(folders)
}

// scratchPlaces returns the folders that get an overlay. None is within another.
func scratchPlaces(p Places, here string) ([]string, error) {
	mounts, err := os.ReadFile("/proc/thread-self/mounts")
	// An overlay would hide what is mounted beneath it. Such a place stays read-only.
	places := slices.DeleteFunc(p.usual(here), func(place string) bool {
		return place == "/" || strings.Contains(string(mounts), " "+strings.ReplaceAll(place, " ", `\040`)+"/")
	})
	return slices.DeleteFunc(slices.Clone(places), func(place string) bool {
		return slices.ContainsFunc(places, func(other string) bool { return strings.HasPrefix(place, other+"/") })
	}), err
}

// spools returns the folders where this host's workers may put their evidence.
func spools(run string) []string {
	own := cmp.Or(os.Getenv("REPLAYAUDIT_SPOOL"), fmt.Sprintf("/var/tmp/replayaudit-%d", os.Getuid()))
	_ = os.MkdirAll(own, 0o700) // If that fails, the worker says so.
	return []string{own, filepath.Join(run, "spools"), filepath.Join(run, "service", "spools")}
}

// scriptsSpools returns this host's spools that fit the pattern which the run has noted, if its script names one.
func (p Places) scriptsSpools() (found []string) {
	pattern, _ := os.ReadFile(filepath.Join(p.Run, "scripts-spool")) // Without it the worker says what to do.
	outboxes, _ := filepath.Glob(filepath.Join("/", string(pattern), "outbox"))
	for _, outbox := range outboxes {
		found = append(found, filepath.Dir(outbox))
	}
	return slices.DeleteFunc(existing(found), func(spool string) bool { return p.within(spool) != "" })
}

// within returns one of the run's folders, or the working folder, if that lies in a spool.
func (p Places) within(spool string) string {
	for _, folder := range existing([]string{p.Run, p.Output, "."}) {
		if strings.HasPrefix(folder+"/", strings.TrimSuffix(spool, "/")+"/") {
			return folder
		}
	}
	return ""
}

// channels returns the sockets and pipes that the command or its environment names, such as an ssh agent's.
// Nobody would be at the other end of one in an overlay.
func channels(command []string) (paths []string) {
	for _, word := range slices.Concat(command, os.Environ()) {
		path := word[strings.LastIndex(word, "=")+1:]
		if info, err := os.Stat(path); err == nil && info.Mode()&(fs.ModeSocket|fs.ModeNamedPipe) != 0 {
			paths = append(paths, path)
		}
	}
	return paths
}

// existing returns the real paths of those that exist, each once.
func existing(paths []string) (found []string) {
	for _, path := range paths {
		absolute, _ := storage.Abs(path)
		if resolved, err := filepath.EvalSymlinks(absolute); err == nil && path != "" && !slices.Contains(found, resolved) {
			found = append(found, resolved)
		}
	}
	return found
}

// overlay keeps its own folders in a tmpfs, which it then covers.
func overlay(place string, foreign map[string]fs.FileMode) error {
	lower, err := unix.Open(place, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(lower)
	if err := unix.Mount(source, place, "tmpfs", 0, ""); err != nil {
		return err
	}
	if err := os.Chdir(place); err != nil {
		return err
	}
	if err := cmp.Or(os.Mkdir("upper", 0o777), os.Mkdir("work", 0o777)); err != nil {
		return err
	}
	for _, folder := range slices.Sorted(maps.Keys(foreign)) {
		if within, ok := strings.CutPrefix(folder, place+"/"); ok {
			if err := os.MkdirAll(filepath.Join("upper", within), foreign[folder]|0o700); err != nil {
				return err
			}
		}
	}
	if err = unix.Mount(source, place, "overlay", 0, fmt.Sprintf("lowerdir=/proc/self/fd/%d,upperdir=upper,workdir=work,userxattr", lower)); err != nil {
		return errors.Join(err, unix.Unmount(place, unix.MNT_DETACH))
	}
	return nil
}
