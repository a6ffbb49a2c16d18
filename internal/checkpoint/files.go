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
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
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
func Visible(c *pb.Checkpoint) bool { return checkVisible(c) == nil }

// checkVisible returns nil or an ErrUnseen.
func checkVisible(c *pb.Checkpoint) error {
	if !filepath.IsAbs(c.GetPath()) {
		return errNoFolder
	}
	// A checkpoint that was moved aside has a folder of its own, which is deleted with it.
	parent, _, moved := strings.Cut(filepath.Clean(c.GetPath()), "/"+movedAside+"/")
	if !moved {
		parent = filepath.Dir(parent)
	}
	info, err := os.Stat(parent)
	if err == nil && info.IsDir() && !IsEmpty(parent) {
		return nil
	} else if errors.Is(err, unix.EIO) {
		err = fmt.Errorf("%w: %w", errNoFolder, err)
	} else {
		err = errNoFolder
	}
	for folder := parent; folder != filepath.Dir(folder); folder = filepath.Dir(folder) {
		for _, label := range []string{"run.json", "replayaudit/run.json"} {
			if _, err := os.Lstat(filepath.Join(folder, label)); err == nil {
				return nil
			}
		}
	}
	return err
}

// IsEmpty reports whether a folder is known to hold nothing. So does a mount point whose storage is away.
func IsEmpty(folder string) bool {
	isEmpty := true
	return storage.Visit(folder, func(fs.DirEntry) bool { isEmpty = false; return false }) == nil && isEmpty
}

func unseen(name string, cause error) error { return fmt.Errorf("%w: %s: %w", ErrUnseen, name, cause) }

// explain says what it means that the named file of c could not be read. Only a file that is missing from a
// folder that can be seen is lost. Any other failure is this machine's, and an ErrUnseen.
func explain(c *pb.Checkpoint, name string, err error) error {
	if !storage.IsAbsent(err) {
		return unseen(name, err)
	} else if err := checkVisible(c); err != nil {
		return err
	} else if _, err := os.Lstat(c.Path); err != nil {
		return ErrGone
	}
	return fmt.Errorf("%s is missing", name)
}

// Verify returns why checkpoint c cannot be used, nil if it can, or an ErrUnseen. It checks every file's size,
// and every file's digest unless the total exceeds MaxHashedBytes.
func Verify(c *pb.Checkpoint) error { return verify(c, false) }

// VerifyForAJob is Verify for a checkpoint that an audited job is about to hash. Of very many files it checks only that
// the folder lists them. The ranks find a wrong size as they do any other damage, and all at once.
func VerifyForAJob(c *pb.Checkpoint) error { return verify(c, true) }

func verify(c *pb.Checkpoint, forAJob bool) error {
	p, _, err := statFiles(c, forAJob)
	if err != nil {
		return err
	}
	return p.hashFiles()
}

// place says where a checkpoint's files are. A framework's checkpoint may be a single file, and then the audit's own
// files lie in a folder beside it.
type place struct {
	*pb.Checkpoint
	folder string
	single fs.FileInfo // nil unless it is such a file
}

func placeOf(c *pb.Checkpoint) place {
	if info, err := os.Lstat(c.Path); err == nil && info.Mode().IsRegular() {
		return place{c, c.Path + ".audit", info}
	}
	return place{Checkpoint: c, folder: c.Path}
}

func (p place) isItself(name string) bool { return p.single != nil && name == filepath.Base(p.Path) }

func (p place) locate(name string) string {
	if p.isItself(name) {
		return p.Path
	}
	return filepath.Join(p.folder, name)
}

func (p place) stat(name string, followLink bool) (fs.FileInfo, error) {
	if p.isItself(name) {
		return p.single, nil
	}
	return storage.Stat(p.locate(name), followLink)
}

// read returns the beginning of one of the files.
func (p place) read(name string, limit int64) ([]byte, error) {
	file, _, err := storage.OpenNoFollow(p.locate(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, limit))
}

// statFiles checks that every file exists and has its certified size, and returns their stamps.
func statFiles(c *pb.Checkpoint, forAJob bool) (p place, stamps []storage.Stamp, err error) {
	if err := checkVisible(c); err != nil {
		return p, nil, err
	}
	if len(c.GetFiles()) == 0 {
		return p, nil, errors.New("it has no files")
	}
	p = placeOf(c)
	if err := p.markedDamaged(); err != nil {
		return p, nil, err
	}
	stamps = make([]storage.Stamp, len(c.Files))
	err = forEachFile(c.Files, func(i int, f *pb.File) error {
		// The names come from the network, and must not lead out of the folder.
		if !filepath.IsLocal(f.Name) || f.Name != filepath.Base(f.Name) {
			return fmt.Errorf("%q is not a plain file name", f.Name)
		}
		info, err := p.stat(f.Name, false)
		switch {
		case err != nil:
			return missing{f.Name, err}
		case !info.Mode().IsRegular():
			return fmt.Errorf("%s is not a regular file", f.Name)
		case uint64(info.Size()) != f.SizeBytes:
			return fmt.Errorf("%s has %d bytes, and had %d", f.Name, info.Size(), f.SizeBytes)
		}
		stamps[i] = storage.StampOf(info)
		return nil
	})
	if err == nil {
		err = p.statListed(forAJob)
	}
	if first, is := err.(missing); is {
		err = explain(c, first.name, first.error)
	}
	return p, stamps, err
}

// missing is a file that could not be looked at. Only the first is explained, since that takes more requests.
type missing struct {
	name string
	error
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
func (p place) markedDamaged() error {
	if _, err := p.stat(DamageMarker, false); storage.IsAbsent(err) {
		return nil
	} else if err != nil {
		return unseen(DamageMarker, err)
	}
	reason, _ := p.read(DamageMarker, maxReasonBytes)
	return fmt.Errorf("the job could not load it, and wrote in %s: %q", DamageMarker, reason)
}

func (p place) hashFiles() error {
	tooLarge := totalBytes(p.Checkpoint) > MaxHashedBytes
	return p.hashEach(slices.DeleteFunc(slices.Clone(p.Files), func(f *pb.File) bool { return tooLarge && f.Name != manifest }))
}

// hashEach goes on past a file that it cannot read, since another may show damage.
func (p place) hashEach(files []*pb.File) (unread error) {
	for i, found := range p.digests(len(files), func(i int) string { return files[i].Name }) {
		if found.err != nil {
			if unread = explain(p.Checkpoint, files[i].Name, found.err); !errors.Is(unread, ErrUnseen) {
				return unread
			}
		} else if found.digest != files[i].Digest {
			return fmt.Errorf("%s has changed since it was certified", files[i].Name)
		}
	}
	return unread
}

type hashing struct {
	digest string
	err    error
}

// digests hashes so many files, in order.
func (p place) digests(count int, nameOf func(int) string) iter.Seq2[int, hashing] {
	return func(yield func(int, hashing) bool) {
		for i := range count {
			if digest, err := Digest(p.locate(nameOf(i))); !yield(i, hashing{digest, err}) {
				return
			}
		}
	}
}

func totalBytes(c *pb.Checkpoint) (total uint64) {
	for _, f := range c.Files {
		total += f.SizeBytes
	}
	return total
}

// Digest returns a file's XXH3-128 in canonical hexadecimal.
func Digest(path string) (string, error) {
	file, info, err := storage.OpenNoFollow(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := xxh3.New()
	// A host chose the path, and a file in /proc gives far more than its size.
	if _, err := io.Copy(hash, io.LimitReader(file, info.Size())); err != nil {
		return "", err
	}
	sum := hash.Sum128().Bytes()
	return hex.EncodeToString(sum[:]), nil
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
