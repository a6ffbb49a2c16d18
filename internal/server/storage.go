package server

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/notes"
	"github.com/replayaudit/replayaudit/internal/storage"
)

// Storage is all that a node reads of runs' folders and checkpoints. A call may take any time, or never return.
// What a file system does not let it read is not seen. A store's failure is an error, and makes an answer stale.
type Storage interface {
	// Label says which run has a folder, and which attempt began there last.
	Label(folder string) (identity.FolderState, error)
	// HasBeen reports whether a folder is a run's, or was before a move.
	HasBeen(folder, run string) (bool, error)
	// Notes returns nil unless the folder has that key, and all its notes can be read.
	Notes(folder, key string) (*notes.Folder, error)
	// Launch returns the attempt of a run's newest start, and the first one of its training, or zeros.
	Launch(folder, run string) ([2]uint32, error)
	// Supervision returns what a run's supervisor has noted, or nil.
	Supervision(folder, run string) (*api.Supervision, error)
	// Loss is as notes.Losses, for the checkpoints of one attempt.
	Loss(folder, run string, attempt uint32, held func() *api.Held) (string, error)
	// Files returns what is wrong with a checkpoint, as checkpoint.Monitor.Check does.
	Files(*checkpoint.Monitor) error
}

// Direct is the Storage of a node that reads its own mounts, and the store of its AWS settings.
type Direct struct{}

func (Direct) Label(folder string) (identity.FolderState, error) {
	seen := identity.Look(folder)
	return seen, storage.Failure(seen.Unread)
}

func (Direct) HasBeen(folder, run string) (bool, error) {
	was, err := notes.HasBeen(folder, run)
	return was, storage.Failure(err)
}

func (Direct) Notes(folder, key string) (*notes.Folder, error) { return notes.Read(folder, key) }

func (Direct) Launch(folder, run string) (noted [2]uint32, err error) {
	label, err := identity.ReadLabel(folder)
	if label.Run == run {
		noted[0], noted[1], err = notes.ReadNewestLaunch(folder)
	}
	return noted, storage.Failure(err)
}

func (Direct) Supervision(folder, run string) (*api.Supervision, error) {
	if label, err := identity.ReadLabel(folder); label.Run != run {
		return nil, storage.Failure(err)
	}
	return notes.ReadSupervision(folder)
}

func (Direct) Loss(folder, run string, attempt uint32, held func() *api.Held) (string, error) {
	return notes.Losses(folder, run, held)(&api.CheckpointStatus{Attempt: attempt, Step: 1})
}

func (Direct) Files(m *checkpoint.Monitor) error { return m.CheckNow() }

// reach is what a node may read. Without a Storage it sees nothing.
type reach struct {
	storage Storage
	// buckets are those that the operator has listed. Hosts choose the URLs, and the node's credentials may open more.
	buckets []string
}

// mayRead tells ctx's view of a bucket that is not listed. That is then like storage which is not mounted.
func (a reach) mayRead(ctx context.Context, name string) bool {
	if a.storage != nil && storage.OnStore(name) && !slices.Contains(a.buckets, storage.Bucket(name)) {
		viewIn(ctx).explain(fmt.Sprintf("the node may not read the bucket %.255q; add it to --buckets of 'replayaudit serve' on every node", storage.Bucket(name)))
		return false
	}
	return a.storage != nil
}

// hasFailed tells ctx's view of a store's failure. The answer then lacks a look, as if that hung.
func hasFailed(ctx context.Context, err error) bool {
	failed := errors.Is(err, storage.ErrStore)
	if v := viewIn(ctx); failed {
		v.lacks.Store(true)
		v.explain(fmt.Sprintf("%.500s", err))
	}
	return failed
}

// folders is the only way from a node to its runs' folders: each call goes through a look. files.go does the same for
// checkpoints.
type folders struct {
	reach
	labels       looks[string, outcome[identity.FolderState]]
	pasts        looks[place, outcome[bool]]
	notes        looks[place, outcome[*notes.Folder]]
	launches     looks[place, outcome[[2]uint32]]
	supervisions looks[place, outcome[*api.Supervision]]
	losses       looks[attemptAt, outcome[string]]
}

type outcome[T any] struct {
	seen T
	err  error
}

// place is a folder, with the run or the key that is expected there.
type place struct{ folder, of string }

type attemptAt struct {
	place
	attempt uint32
}

func through[K comparable, T any](ctx context.Context, f *folders, all *looks[K, outcome[T]], folder string, key K, read func() (T, error)) (seen T) {
	if !f.mayRead(ctx, folder) {
		return seen
	}
	last := all.get(ctx, key, func() (o outcome[T]) {
		o.seen, o.err = read()
		return o
	})
	hasFailed(ctx, last.err)
	return last.seen
}

func (f *folders) label(ctx context.Context, folder string) identity.FolderState {
	return through(ctx, f, &f.labels, folder, folder, func() (identity.FolderState, error) { return f.storage.Label(folder) })
}

func (f *folders) hasBeen(ctx context.Context, folder, run string) bool {
	return storage.IsAbs(folder) && through(ctx, f, &f.pasts, folder, place{folder, run}, func() (bool, error) { return f.storage.HasBeen(folder, run) })
}

func (f *folders) notesIn(ctx context.Context, folder, key string) *notes.Folder {
	return through(ctx, f, &f.notes, folder, place{folder, key}, func() (*notes.Folder, error) { return f.storage.Notes(folder, key) })
}

func (f *folders) launch(ctx context.Context, folder, run string) (attempt, trainingBegan uint32) {
	noted := through(ctx, f, &f.launches, folder, place{folder, run}, func() ([2]uint32, error) { return f.storage.Launch(folder, run) })
	return noted[0], noted[1]
}

func (f *folders) supervision(ctx context.Context, folder, run string) *api.Supervision {
	return through(ctx, f, &f.supervisions, folder, place{folder, run}, func() (*api.Supervision, error) { return f.storage.Supervision(folder, run) })
}

func (f *folders) loss(ctx context.Context, folder, run string, attempt uint32, held func() *api.Held) string {
	return through(ctx, f, &f.losses, folder, attemptAt{place{folder, run}, attempt}, func() (string, error) { return f.storage.Loss(folder, run, attempt, held) })
}
