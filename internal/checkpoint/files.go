// Package checkpoint says whether a certified checkpoint's files are still there and intact.
package checkpoint

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// Visible reports whether this machine can see the folder that holds the run's checkpoints.
// Only then does a missing checkpoint mean that it is gone.
func Visible(c *pb.Checkpoint) bool {
	if !filepath.IsAbs(c.GetPath()) {
		return false
	}
	info, err := os.Stat(filepath.Dir(filepath.Clean(c.GetPath())))
	return err == nil && info.IsDir()
}

// Verify reads every file and returns why the checkpoint cannot be used, or nil if it can.
func Verify(c *pb.Checkpoint) error {
	if _, err := statFiles(c); err != nil {
		return err
	}
	return hashFiles(c)
}

// stamp changes whenever a file is written or replaced. A writer can put back a file's
// modification time, but not its change time.
type stamp struct {
	inode     uint64
	changedNs int64
}

func statFiles(c *pb.Checkpoint) ([]stamp, error) {
	if len(c.GetFiles()) == 0 {
		return nil, errors.New("it has no files")
	}
	stamps := make([]stamp, len(c.Files))
	for i, f := range c.Files {
		// The names come from the network, and must not lead out of the folder.
		if !filepath.IsLocal(f.Name) || f.Name != filepath.Base(f.Name) {
			return nil, fmt.Errorf("%q is not a plain file name", f.Name)
		}
		var st unix.Stat_t
		err := unix.Lstat(filepath.Join(c.Path, f.Name), &st)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			return nil, fmt.Errorf("%s is missing", f.Name)
		case err != nil:
			return nil, fmt.Errorf("%s: %w", f.Name, err)
		case st.Mode&unix.S_IFMT != unix.S_IFREG:
			return nil, fmt.Errorf("%s is not a regular file", f.Name)
		case uint64(st.Size) != f.SizeBytes:
			return nil, fmt.Errorf("%s has %d bytes, and had %d", f.Name, st.Size, f.SizeBytes)
		}
		stamps[i] = stamp{inode: st.Ino, changedNs: st.Ctim.Nano()}
	}
	return stamps, nil
}

func hashFiles(c *pb.Checkpoint) error {
	for _, f := range c.Files {
		digest, err := Digest(filepath.Join(c.Path, f.Name))
		if err != nil {
			return err
		}
		if digest != f.Digest {
			return fmt.Errorf("%s has changed since it was certified", f.Name)
		}
	}
	return nil
}

// Digest returns a file's XXH3-128 in canonical hexadecimal.
func Digest(path string) (string, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := xxh3.New()
	if _, err := io.Copy(hash, file); err != nil {
		return "", err
	}
	sum := hash.Sum128().Bytes()
	return hex.EncodeToString(sum[:]), nil
}

// ID names a checkpoint's folder together with its contents, since a rollback can use a folder again.
func ID(c *pb.Checkpoint) string {
	hash := xxh3.New()
	fmt.Fprintf(hash, "%q", c.GetPath())
	for _, f := range c.GetFiles() {
		fmt.Fprintf(hash, " %q %d %q", f.Name, f.SizeBytes, f.Digest)
	}
	sum := hash.Sum128().Bytes()
	return hex.EncodeToString(sum[:])
}
