package delivery

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/replayaudit/replayaudit/internal/storage"
)

// Draft is a hidden folder beside a delivery's place. It gets its certificate last, and that place only once it is whole.
type Draft struct {
	Path, Out string
	// Lock keeps a second delivery out. A process that writes into the draft must inherit it.
	Lock *os.File
}

// Begin takes over the draft of a delivery that was killed. out must be new, or an empty folder.
func Begin(out string) (*Draft, error) {
	out, err := storage.Abs(out)
	if real, failed := filepath.EvalSymlinks(out); failed == nil {
		out = real
	}
	if entries, unread := os.ReadDir(out); len(entries) > 0 || unread != nil && !errors.Is(unread, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is in use, and nothing is overwritten; give a new folder", out)
	}
	d := &Draft{Path: filepath.Join(filepath.Dir(out), "."+filepath.Base(out)+".partial"), Out: out}
	if err = cmp.Or(err, os.MkdirAll(d.Path, 0o777)); err != nil {
		return nil, err
	}
	if d.Lock, err = os.Open(d.Path); err != nil {
		return nil, err
	}
	// Storage without locks leaves only the check before the renaming.
	if errors.Is(unix.Flock(int(d.Lock.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) || !d.isInPlace() {
		d.Lock.Close()
		return nil, fmt.Errorf("another delivery to %s is under way", out)
	}
	left, err := os.ReadDir(d.Path)
	for _, each := range left {
		err = cmp.Or(err, os.RemoveAll(filepath.Join(d.Path, each.Name())))
	}
	if err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

func (d *Draft) isInPlace() bool {
	locked, _ := d.Lock.Stat()
	there, _ := os.Stat(d.Path)
	return os.SameFile(locked, there)
}

// Close deletes the draft, unless it was published.
func (d *Draft) Close() {
	if d.isInPlace() {
		_ = os.RemoveAll(d.Path)
	}
	d.Lock.Close()
}

// Add copies in a file of the user's, and lists it as ungraded. It may replace only another such file.
func (d *Draft) Add(c *Certificate, path string) error {
	name := filepath.Base(path)
	isUngraded := slices.Contains(c.Ungraded, name)
	if c.Files[name] != "" && !isUngraded || name == CertificateName || name == SumsName || mayHoldWeights(name) || !isPlainName(name) {
		return fmt.Errorf("%s cannot be added, since it could pass for certified weights or for their certificate", path)
	}
	from, _, err := storage.Open(path)
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := os.Create(filepath.Join(d.Path, name))
	if err != nil {
		return err
	}
	_, err = io.Copy(to, from)
	if err = cmp.Or(err, to.Close()); err != nil {
		return err
	}
	if !isUngraded {
		c.Ungraded = append(c.Ungraded, name)
	}
	c.Files[name], err = digestOf(path)
	return err
}

func mayHoldWeights(name string) bool {
	return slices.Contains([]string{".safetensors", ".bin", ".pt", ".pth", ".ckpt"}, filepath.Ext(strings.TrimSuffix(name, ".index.json")))
}

// Certify gives the draft its certificate, and returns that file's SHA-256.
// isStillSound is asked once the files are on the disk, which may have taken long.
func (d *Draft) Certify(c *Certificate, isStillSound func() error) (digest string, err error) {
	if err = syncAll(d.Path); err != nil {
		return "", err
	} else if err = isStillSound(); err != nil {
		return "", err
	}
	c.Version = version
	data, err := json.MarshalIndent(c, "", "  ")
	data = append(data, '\n')
	sum := sha256.Sum256(data)
	err = cmp.Or(err, os.WriteFile(filepath.Join(d.Path, CertificateName), data, 0o666))
	if err = cmp.Or(err, os.WriteFile(filepath.Join(d.Path, SumsName), c.sums(hex.EncodeToString(sum[:])), 0o666), syncAll(d.Path)); err != nil {
		return "", err
	}
	if _, digest, err = Check(d.Path); err != nil {
		return "", fmt.Errorf("what was written does not read back: %w", err)
	}
	return digest, nil
}

// Publish gives a certified draft its place.
func (d *Draft) Publish() error {
	if err := unix.Rename(d.Path, d.Out); err != nil { // Unlike os.Rename, it replaces an empty folder.
		return fmt.Errorf("cannot make %s: %w", d.Out, err)
	}
	return sync(filepath.Dir(d.Out))
}

func syncAll(folder string) error {
	return filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error { return cmp.Or(err, sync(path)) })
}

func sync(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	if err = file.Sync(); errors.Is(err, unix.EINVAL) { // Some storage syncs no folder.
		err = nil
	}
	return cmp.Or(err, file.Close())
}
