package delivery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/replayaudit/replayaudit/internal/storage"
)

// A store has no rename. So a delivery to one is drafted on this machine, and its certificate is uploaded last.

// unfinished is in a delivery's place on a store until that is whole. A later delivery may take such a place over.
const unfinished = ".replayaudit-unfinished"

func beginUpload(out string) (*Draft, error) {
	if out == storage.Dir(out) {
		return nil, fmt.Errorf("%s is a whole bucket; give a new folder in it", out)
	}
	lease, err := storage.TryLock(draftOf(out), "delivery", false)
	if errors.Is(err, storage.ErrLocked) {
		return nil, fmt.Errorf("another delivery to %s is under way, or was until half a minute ago", out)
	} else if err != nil {
		return nil, err
	}
	d := &Draft{Out: out, lease: lease}
	if err = d.checkUnused(); err == nil {
		d.Path, err = os.MkdirTemp("", "replayaudit-delivery-")
	}
	if err == nil {
		d.Lock, err = os.Open(d.Path)
	}
	if err != nil {
		lease.Unlock()
		return nil, err
	}
	return d, nil
}

func (d *Draft) checkUnused() error {
	_, err := storage.Stat(d.Out)
	if err == nil {
		if _, err = storage.Stat(storage.Join(d.Out, unfinished)); storage.IsAbsent(err) {
			return errInUse(d.Out)
		}
	}
	return storage.Failure(err)
}

// upload leaves nothing behind if it fails, unless the store is away.
func (d *Draft) upload(ctx context.Context, c *Certificate, digest string, isStillSound func() error) (err error) {
	if err = d.checkUnused(); err != nil {
		return err
	} else if err = cmp.Or(storage.MarkWithin(d.Out, unfinished), ctx.Err()); err != nil {
		return err
	}
	defer func() {
		if err == nil || d.clear() == nil {
			err = cmp.Or(err, storage.Remove(storage.Join(d.Out, unfinished)))
		}
	}()
	send := func(names ...string) (err error) {
		for _, name := range names {
			if err == nil {
				err = storage.Upload(ctx, filepath.Join(d.Path, name), storage.Join(d.Out, name))
			}
		}
		return err
	}
	if err = d.clear(); err != nil {
		return err
	} else if err = send(slices.Sorted(maps.Keys(c.Files))...); err != nil {
		return err
	} else if err = isStillSound(); err != nil {
		return err
	} else if err = send(SumsName, CertificateName); err != nil {
		return err
	}
	if _, found, err := Check(d.Out); err != nil || found != digest {
		return fmt.Errorf("what was uploaded does not read back: %w", cmp.Or(err, errors.New("it has another certificate")))
	}
	return nil
}

// clear deletes all but the mark that the place is unfinished, and the certificate first.
func (d *Draft) clear() error {
	err := storage.Remove(storage.Join(d.Out, CertificateName))
	var left []fs.DirEntry
	if err == nil {
		left, err = storage.List(d.Out)
	}
	for _, each := range left {
		if err == nil && each.Name() != unfinished {
			err = storage.RemoveAll(storage.Join(d.Out, each.Name()))
		}
	}
	return err
}
