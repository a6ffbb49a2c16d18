package server

import (
	"context"
	"path/filepath"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/identity"
	"github.com/replayaudit/replayaudit/internal/notes"
)

// Storage is all that a node reads of runs' folders and checkpoints. A call may take any time, or never return.
type Storage interface {
	// Label says which run has a folder, and which attempt began there last.
	Label(folder string) identity.FolderState
	// HasBeen reports whether a folder is a run's, or was before a move.
	HasBeen(folder, run string) bool
	// Notes returns nil unless the folder has that key, and all its notes can be read.
	Notes(folder, key string) *notes.Folder
	// Launch returns the attempt of a run's newest start, and the first one of its training, or zeros.
	Launch(folder, run string) [2]uint32
	// Supervision returns what a run's supervisor has noted, or nil.
	Supervision(folder, run string) *api.Supervision
	// Loss is as notes.Losses, for the checkpoints of one attempt.
	Loss(folder, run string, attempt uint32, held func() *api.Held) string
	// Files returns what is wrong with a checkpoint, as checkpoint.Monitor.Check does.
	Files(*checkpoint.Monitor) error
}

// FileSystem is the Storage of a node that has the runs' folders mounted.
type FileSystem struct{}

func (FileSystem) Label(folder string) identity.FolderState { return identity.Look(folder) }

func (FileSystem) HasBeen(folder, run string) bool {
	was, _ := notes.HasBeen(folder, run)
	return was
}

func (FileSystem) Notes(folder, key string) *notes.Folder { return notes.Read(folder, key) }

func (FileSystem) Launch(folder, run string) (noted [2]uint32) {
	if label, _ := identity.ReadLabel(folder); label.Run == run {
		noted[0], noted[1], _ = notes.ReadNewestLaunch(folder)
	}
	return noted
}

func (FileSystem) Supervision(folder, run string) *api.Supervision {
	if label, _ := identity.ReadLabel(folder); label.Run != run {
		return nil
	}
	return notes.ReadSupervision(folder)
}

func (FileSystem) Loss(folder, run string, attempt uint32, held func() *api.Held) string {
	return notes.Losses(folder, run, held)(&api.CheckpointStatus{Attempt: attempt, Step: 1})
}

func (FileSystem) Files(m *checkpoint.Monitor) error { return m.CheckNow() }

// folders is the only way from a node to its runs' folders: each call goes through a look. files.go does the same for
// checkpoints. Without a Storage it sees nothing.
type folders struct {
	storage      Storage
	labels       looks[string, identity.FolderState]
	pasts        looks[place, bool]
	notes        looks[place, *notes.Folder]
	launches     looks[place, [2]uint32]
	supervisions looks[place, *api.Supervision]
	losses       looks[attemptAt, string]
}

// place is a folder, with the run or the key that is expected there.
type place struct{ folder, of string }

type attemptAt struct {
	place
	attempt uint32
}

func through[K comparable, T any](ctx context.Context, f *folders, all *looks[K, T], key K, read func() T) (seen T) {
	if f.storage == nil {
		return seen
	}
	return all.get(ctx, key, read)
}

func (f *folders) label(ctx context.Context, folder string) identity.FolderState {
	return through(ctx, f, &f.labels, folder, func() identity.FolderState { return f.storage.Label(folder) })
}

func (f *folders) hasBeen(ctx context.Context, folder, run string) bool {
	return filepath.IsAbs(folder) && through(ctx, f, &f.pasts, place{folder, run}, func() bool { return f.storage.HasBeen(folder, run) })
}

func (f *folders) notesIn(ctx context.Context, folder, key string) *notes.Folder {
	return through(ctx, f, &f.notes, place{folder, key}, func() *notes.Folder { return f.storage.Notes(folder, key) })
}

func (f *folders) launch(ctx context.Context, folder, run string) (attempt, trainingBegan uint32) {
	noted := through(ctx, f, &f.launches, place{folder, run}, func() [2]uint32 { return f.storage.Launch(folder, run) })
	return noted[0], noted[1]
}

func (f *folders) supervision(ctx context.Context, folder, run string) *api.Supervision {
	return through(ctx, f, &f.supervisions, place{folder, run}, func() *api.Supervision { return f.storage.Supervision(folder, run) })
}

func (f *folders) loss(ctx context.Context, folder, run string, attempt uint32, held func() *api.Held) string {
	return through(ctx, f, &f.losses, attemptAt{place{folder, run}, attempt}, func() string { return f.storage.Loss(folder, run, attempt, held) })
}
