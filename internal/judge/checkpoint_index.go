package judge

import (
	"slices"
	"sort"

	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/usable"
)

const (
	maxCheckpoints = 4096
	// keptOfEachGrade is how many of each grade's newest checkpoints are never evicted, however many
	// checkpoints of other grades follow them.
	keptOfEachGrade = 64
	// foldersOfEachGrade is how many of each grade's newest checkpoints keep their file lists in memory.
	foldersOfEachGrade = 16
)

// checkpointIndex is the in-memory index of the certificates in the ledger. Its size is bounded.
type checkpointIndex struct {
	byKey map[checkpointKey]*Checkpoint
	// all is ordered by point, oldest first.
	all     []*Checkpoint
	pending []*Checkpoint
	// atPath counts them by path, and listed has those of each grade that keep their lists of files, in order.
	atPath  map[string]int
	listed  [pb.Grade_clean + 1][]*Checkpoint
	ofGrade [pb.Grade_clean + 1]int
	// forgotten is the newest point that has been evicted. Reports up to it are ignored, so that no
	// checkpoint is certified twice.
	forgotten point
	// condemned has, by nameOfState, the evicted states that were disputed or tainted for their own sake, as for a
	// damaged file. No spoiled step stands for those.
	condemned map[string]bool
	// disputes counts the certificates that were ever disputed. disputesDue are those whose Dispute entry is
	// not yet in the ledger.
	disputes    int
	disputesDue []*Checkpoint
}

// put applies the Certificate entry at position seq of the stream. It keeps cert, and may modify it.
func (ix *checkpointIndex) put(cert *pb.Certificate, seq uint64) {
	key, folder := keyOfCertificate(cert), &pb.Checkpoint{Path: cert.Path, Files: cert.Files}
	c := &Checkpoint{Certificate: cert, Seq: seq, FolderID: checkpoint.ID(folder), Folder: folder}
	c.ancestors = listed(cert)[:len(cert.Ancestors)]
	slices.SortFunc(c.ancestors, point.compare)
	ix.ofGrade[cert.Grade]++
	defer func() { ix.keepFileList(ix.byKey[key]) }()
	if cert.Grade != pb.Grade_pending {
		cert.Files = nil
	}
	if old := ix.byKey[key]; old != nil {
		ix.unlist(old)
		c.Overwritten = old.Overwritten
		*old = *c
		return
	}
	samePoint := func(a, b *pb.Point) bool { return pointOf(a) == pointOf(b) }
	if n := len(ix.all); n > 0 && slices.EqualFunc(ix.all[n-1].Ancestors, cert.Ancestors, samePoint) {
		cert.Ancestors, c.ancestors = ix.all[n-1].Ancestors, ix.all[n-1].ancestors // Share the lists, which take more memory than all the rest.
	}
	i := len(ix.all)
	for ; i > 0 && pointOf(ix.all[i-1]).compare(key.point) > 0; i-- {
		later := ix.all[i-1]
		c.Overwritten = c.Overwritten || later.Path == c.Path && later.State != c.State
	}
	if ix.atPath[c.Path]++; ix.atPath[c.Path] > 1 {
		for _, earlier := range ix.all[:i] {
			earlier.Overwritten = earlier.Overwritten || earlier.Path == c.Path && earlier.State != c.State
		}
	}
	ix.byKey[key], ix.all = c, slices.Insert(ix.all, i, c)
	if cert.Grade == pb.Grade_pending {
		ix.pending = append(ix.pending, c)
	}
}

// keepFileList frees the file list of the oldest of a grade in return, if need be. That can be read from the ledger.
func (ix *checkpointIndex) keepFileList(c *Checkpoint) {
	listed := ix.listed[c.Grade]
	i := sort.Search(len(listed), func(i int) bool { return pointOf(listed[i]).compare(pointOf(c)) > 0 })
	if listed = slices.Insert(listed, i, c); len(listed) > foldersOfEachGrade {
		listed[0].Folder = nil
		listed = slices.Delete(listed, 0, 1)
	}
	ix.listed[c.Grade] = listed
}

// from returns those at or after a point.
func (ix *checkpointIndex) from(p point) []*Checkpoint {
	first, _ := slices.BinarySearchFunc(ix.all, p, func(c *Checkpoint, p point) int { return pointOf(c).compare(p) })
	return ix.all[first:]
}

// unlist undoes the bookkeeping for a checkpoint's present grade.
func (ix *checkpointIndex) unlist(c *Checkpoint) {
	ix.ofGrade[c.Grade]--
	isIt := func(other *Checkpoint) bool { return other == c }
	ix.pending, ix.listed[c.Grade] = slices.DeleteFunc(ix.pending, isIt), slices.DeleteFunc(ix.listed[c.Grade], isIt)
}

// forgetOldCheckpoints needs the checkpoints' Doubt to be up to date. It spares some that are sound while the next of
// their grade is not, since a job may train on for any time after its resume point.
func (j *Judge) forgetOldCheckpoints() {
	ix := &j.checkpoints
	if len(ix.all) <= maxCheckpoints {
		return
	}
	whySuspended, doubtEvenIfClean := j.suspensions(), j.doubtsEvenIfClean()
	isSound := func(c *Checkpoint) bool {
		return c.stateBar() == usable.None && whySuspended(c) == "" && doubtEvenIfClean(c.Certificate) == ""
	}
	for i, spared := 0, 0; len(ix.all) > maxCheckpoints; {
		c, newer := ix.all[i], ix.all[i+1:]
		if ix.ofGrade[c.Grade] <= keptOfEachGrade+spared {
			i++
		} else if next := slices.IndexFunc(newer, func(other *Checkpoint) bool { return other.Grade == c.Grade }); isSound(c) && !isSound(newer[next]) {
			if i, spared = i+1, spared+1; spared > keptOfEachGrade { // The oldest of those goes.
				j.forgetCheckpoint(slices.IndexFunc(ix.all, func(c *Checkpoint) bool { return ix.ofGrade[c.Grade] > keptOfEachGrade }))
				i, spared = i-1, spared-1
			}
		} else {
			j.forgetCheckpoint(i)
		}
	}
}

func (j *Judge) forgetCheckpoint(i int) {
	ix, c := &j.checkpoints, j.checkpoints.all[i]
	isBad := func(c *Checkpoint) bool { return c.Dispute != "" || c.Grade == pb.Grade_tainted }
	isSoundTwin := func(other *Checkpoint) bool {
		return pointOf(other) == pointOf(c) && other.State == c.State && !isBad(other)
	}
	if _, spoiled := j.cases.spoiledBy(pointOf(c)); isBad(c) && !spoiled && !slices.ContainsFunc(ix.all, isSoundTwin) {
		if ix.condemned == nil {
			ix.condemned = map[string]bool{}
		}
		ix.condemned[nameOfState(pointOf(c), c.State)] = true
	}
	ix.unlist(c)
	delete(ix.byKey, keyOfCertificate(c.Certificate))
	copy(ix.all[1:], ix.all[:i]) // It is one of the oldest.
	ix.all[0], ix.all = nil, ix.all[1:]
	if ix.atPath[c.Path]--; ix.atPath[c.Path] == 0 {
		delete(ix.atPath, c.Path)
	}
	if p := pointOf(c); p.compare(ix.forgotten) > 0 {
		ix.forgotten = p
	}
}

// knows reports whether a checkpoint has a certificate, or is so old that it may have had one.
func (ix *checkpointIndex) knows(key checkpointKey) bool {
	return ix.byKey[key] != nil || key.compare(ix.forgotten) <= 0
}

// overwrittenBy returns the checkpoints that o overwrites and that are not yet marked as overwritten.
func (ix *checkpointIndex) overwrittenBy(o *pb.Overwrite) (victims []*Checkpoint) {
	if ix.atPath[o.Path] == 0 {
		return nil
	}
	for _, c := range ix.all {
		if c.Path == o.Path && c.State != o.State && !c.Overwritten && pointOf(c).compare(pointOf(o.By)) < 0 {
			victims = append(victims, c)
		}
	}
	return victims
}

// overwrite applies an Overwrite entry.
func (ix *checkpointIndex) overwrite(o *pb.Overwrite) {
	for _, c := range ix.overwrittenBy(o) {
		c.Overwritten = true
	}
}
