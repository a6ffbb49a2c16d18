// Package checkpoint checks whether a certified checkpoint's files are still there and intact.
//
// files.go compares the files with their certificate once, and whole.go does so at any size.
// monitor.go repeats that cheaply, by hashing again
// only when a file's metadata has changed or enough time has passed.
package checkpoint

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	// MaxHashedBytes is the largest checkpoint that one process hashes. Of a larger one it hashes only
	// the manifest, and leaves the rest to the ranks that load it, who do that in parallel.
	// python/replayaudit/record/checkpoint.py has the same limit.
	MaxHashedBytes = 1 << 30
	// DamageMarker is the name of the file that ranks leave in a checkpoint that they found corrupted.
	DamageMarker = "damaged.txt"

	manifest       = "manifest.json"
	movedAside     = "replayaudit-previous"
	maxReasonBytes = 300
)

// IsMoved reports whether a checkpoint was moved aside, because its name was about to be used again.
func IsMoved(path string) bool { return strings.Contains(path, "/"+movedAside+"/") }

// Visible reports whether this machine can see the folder that holds the run's checkpoints.
// Only then does a missing checkpoint mean that it is gone.
//
// Retention may delete a checkpoint together with the folder around it, so a folder further up will do if it
// is the run's.
func Visible(c *pb.Checkpoint) bool {
	if !filepath.IsAbs(c.GetPath()) {
		return false
	}
	// A checkpoint that was moved aside has a folder of its own, which is deleted with it.
	parent, _, moved := strings.Cut(filepath.Clean(c.GetPath()), "/"+movedAside+"/")
	if !moved {
		parent = filepath.Dir(parent)
	}
	if info, err := os.Stat(parent); err == nil && info.IsDir() && !IsEmpty(parent) {
		return true
	}
	for folder := parent; folder != filepath.Dir(folder); folder = filepath.Dir(folder) {
		if exists(folder, "run.json") || exists(folder, "replayaudit", "run.json") {
			return true
		}
	}
	return false
}

// IsEmpty reports whether a folder is known to hold nothing. So does a mount point whose storage is away.
func IsEmpty(folder string) bool {
	file, err := os.OpenFile(folder, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = file.Readdirnames(1)
	return err == io.EOF
}

func exists(names ...string) bool {
	_, err := os.Lstat(filepath.Join(names...))
	return err == nil
}

func isMissing(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) }

// explain says what it means that the named file of c could not be read. Only a file that is missing from a
// folder that can be seen is lost. Any other failure is this machine's, and an ErrUnseen.
func explain(c *pb.Checkpoint, name string, err error) error {
	switch {
	case !isMissing(err):
		return fmt.Errorf("%w: %s: %w", ErrUnseen, name, err)
	case !Visible(c):
		return errNoFolder
	case !exists(c.Path):
		return ErrGone
	}
	return fmt.Errorf("%s is missing", name)
}

// Verify returns why checkpoint c cannot be used, nil if it can, or an ErrUnseen. It checks every file's size,
// and every file's digest unless the total exceeds MaxHashedBytes.
func Verify(c *pb.Checkpoint) error {
	if _, err := statFiles(c); err != nil {
		return err
	}
	return hashFiles(c)
}

// locate returns the path of one of a checkpoint's files. A framework's checkpoint may be a single
// file, and then the audit's own files lie in a folder beside it.
func locate(checkpoint, name string) string {
	if info, err := os.Lstat(checkpoint); err != nil || !info.Mode().IsRegular() {
		return filepath.Join(checkpoint, name)
	}
	if name == filepath.Base(checkpoint) {
		return checkpoint
	}
	return filepath.Join(checkpoint+".audit", name)
}

// stamp changes whenever a file is written or replaced. A writer can put back a file's
// modification time, but not its change time.
type stamp struct {
	inode     uint64
	changedNs int64
}

// statFiles checks that every file exists and has its certified size, and returns their stamps.
func statFiles(c *pb.Checkpoint) ([]stamp, error) {
	if !Visible(c) {
		if _, err := os.Stat(filepath.Dir(c.GetPath())); errors.Is(err, unix.EIO) {
			return nil, fmt.Errorf("%w: %w", errNoFolder, err)
		}
		return nil, errNoFolder
	}
	if len(c.GetFiles()) == 0 {
		return nil, errors.New("it has no files")
	}
	if err := markedDamaged(c); err != nil {
		return nil, err
	}
	stamps := make([]stamp, len(c.Files))
	err := forEachFile(c.Files, func(i int, f *pb.File) error {
		// The names come from the network, and must not lead out of the folder.
		if !filepath.IsLocal(f.Name) || f.Name != filepath.Base(f.Name) {
			return fmt.Errorf("%q is not a plain file name", f.Name)
		}
		var st unix.Stat_t
		err := unix.Lstat(locate(c.Path, f.Name), &st)
		switch {
		case err != nil:
			return explain(c, f.Name, err)
		case st.Mode&unix.S_IFMT != unix.S_IFREG:
			return fmt.Errorf("%s is not a regular file", f.Name)
		case uint64(st.Size) != f.SizeBytes:
			return fmt.Errorf("%s has %d bytes, and had %d", f.Name, st.Size, f.SizeBytes)
		}
		stamps[i] = stamp{inode: st.Ino, changedNs: st.Ctim.Nano()}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return stamps, statListed(c)
}

// forEachFile returns the error of the first file that has one. It looks at many at once, since each look is a
// round trip on shared storage, and a restart waits for thousands.
func forEachFile[File any](files []File, look func(int, File) error) error {
	const atOnce = 64
	for from := 0; from < len(files); from += atOnce {
		errs := make([]error, min(atOnce, len(files)-from))
		var all sync.WaitGroup
		for i := range errs {
			all.Go(func() { errs[i] = look(from+i, files[from+i]) })
		}
		all.Wait()
		if err := cmp.Or(errs...); err != nil {
			return err
		}
	}
	return nil
}

// markedDamaged returns what the job's ranks found wrong with a checkpoint, if anything.
func markedDamaged(c *pb.Checkpoint) error {
	marker := locate(c.Path, DamageMarker)
	if _, err := os.Lstat(marker); isMissing(err) {
		return nil
	} else if err != nil {
		return explain(c, DamageMarker, err)
	}
	var reason []byte
	if file, err := open(marker); err == nil {
		defer file.Close()
		reason, _ = io.ReadAll(io.LimitReader(file, maxReasonBytes))
	}
	return fmt.Errorf("the job could not load it, and wrote in %s: %q", DamageMarker, reason)
}

func hashFiles(c *pb.Checkpoint) error {
	tooLarge := totalBytes(c) > MaxHashedBytes
	return hashEach(c, slices.DeleteFunc(slices.Clone(c.Files), func(f *pb.File) bool { return tooLarge && f.Name != manifest }))
}

// hashEach goes on past a file that it cannot read, since another may show damage.
func hashEach(c *pb.Checkpoint, files []*pb.File) (unread error) {
	for _, f := range files {
		digest, err := Digest(locate(c.Path, f.Name))
		if err != nil {
			if unread = explain(c, f.Name, err); !errors.Is(unread, ErrUnseen) {
				return unread
			}
		} else if digest != f.Digest {
			return fmt.Errorf("%s has changed since it was certified", f.Name)
		}
	}
	return unread
}

func totalBytes(c *pb.Checkpoint) (total uint64) {
	for _, f := range c.Files {
		total += f.SizeBytes
	}
	return total
}

// Digest returns a file's XXH3-128 in canonical hexadecimal.
func Digest(path string) (string, error) {
	file, err := open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return "", err
	}
	hash := xxh3.New()
	// A host chose the path, and a file in /proc gives far more than its size.
	if _, err := io.Copy(hash, io.LimitReader(file, info.Size())); err != nil {
		return "", err
	}
	sum := hash.Sum128().Bytes()
	return hex.EncodeToString(sum[:]), nil
}

// open opens a file for reading, without following a symbolic link or blocking on a named pipe.
func open(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
}

// ID identifies a checkpoint by its path and its contents. The path alone is not enough, because a job that
// rolls back may write to it again.
func ID(c *pb.Checkpoint) string {
	text := appendQuoted(make([]byte, 0, 64*(1+len(c.GetFiles()))), c.GetPath())
	for _, f := range c.GetFiles() {
		text = strconv.AppendUint(append(appendQuoted(append(text, ' '), f.Name), ' '), f.SizeBytes, 10)
		text = appendQuoted(append(text, ' '), f.Digest)
	}
	sum := xxh3.Hash128(text).Bytes()
	return hex.EncodeToString(sum[:])
}

// appendQuoted is strconv.AppendQuote, which took a tenth of the time of reading a ledger.
func appendQuoted(to []byte, text string) []byte {
	for _, b := range []byte(text) {
		if b < ' ' || b > '~' || b == '"' || b == '\\' {
			return strconv.AppendQuote(to, text)
		}
	}
	return append(append(append(to, '"'), text...), '"')
}
