package notes

import (
	"slices"

	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/storage"
)

// Origins returns the other runs' checkpoints that a folder's run began from, or none if they cannot be read.
// Only a store's failure is an error.
func Origins(folder string) ([]*pb.Origin, error) {
	r := &reader{folder: folder}
	origins, _ := r.origins()
	return origins, storage.Failure(r.err)
}

// OriginsOf returns those that may have led to a state.
func (f *Folder) OriginsOf(l *pb.Lineage) []*pb.Origin {
	return slices.DeleteFunc(slices.Clone(f.origins), func(o *pb.Origin) bool { return !judge.Descends(l, o) })
}
