package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// The lock on a node's directory may hold only on one machine, and stops no person. etcd would go on in files that
// have been deleted, so a node looks for its files after each read or write, before anybody hears of the result.

// errReplaced is final. To start again could take the files from their new writer, or begin an empty ledger.
var errReplaced = errors.New("its files were deleted, moved or replaced while it ran; see that nothing else uses its folder, and restart it")

// confirm returns an error unless what member m has read or written so far will be found by the next start.
func (l *Ledger) confirm(m *member) error {
	err := l.disk.checkCurrent(m.files)
	if errors.Is(err, errReplaced) {
		return m.fail(err)
	}
	if err = cmp.Or(err, l.disk.checkLease()); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return nil
}

// checkCurrent returns nil if the open directory is still the current copy.
func (d *disk) checkCurrent(opened *os.File) error {
	now, err := os.Stat(d.path(currentDir))
	ours, unknown := opened.Stat()
	if errors.Is(err, fs.ErrNotExist) || err == nil && unknown == nil && !os.SameFile(now, ours) {
		return errReplaced
	}
	return cmp.Or(err, unknown)
}

func (d *disk) checkLease() error {
	if d.lease == nil {
		return nil
	}
	return d.lease()
}
