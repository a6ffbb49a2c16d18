package notes

import (
	"slices"

	"github.com/replayaudit/replayaudit/internal/judge"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// Origins returns the other runs' checkpoints that a folder's run began from, or none if they cannot be read.
func Origins(folder string) []*pb.Origin {
	r := &reader{folder: folder}
	origins, _ := r.origins()
	return origins
}

// OriginsOf returns those that may have led to a state.
func (f *Folder) OriginsOf(l *pb.Lineage) []*pb.Origin {
	return slices.DeleteFunc(slices.Clone(f.origins), func(o *pb.Origin) bool { return !judge.Descends(l, o) })
}
