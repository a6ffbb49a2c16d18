package judge

import (
	"slices"

	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/pb"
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
	defer ix.dropOldFileLists(cert.Grade)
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
	for _, earlier := range ix.all[:i] {
		earlier.Overwritten = earlier.Overwritten || earlier.Path == c.Path && earlier.State != c.State
	}
	ix.byKey[key], ix.all = c, slices.Insert(ix.all, i, c)
	if cert.Grade == pb.Grade_pending {
		ix.pending = append(ix.pending, c)
	}
}

// dropOldFileLists frees the file lists of a grade's older checkpoints. They can be read from the ledger.
func (ix *checkpointIndex) dropOldFileLists(grade pb.Grade) {
	newer := 0
	for _, c := range slices.Backward(ix.all) {
		if c.Grade == grade {
			if newer++; newer > foldersOfEachGrade {
				c.Folder = nil
			}
		}
	}
}

// unlist undoes the bookkeeping for a checkpoint's present grade.
func (ix *checkpointIndex) unlist(c *Checkpoint) {
	ix.ofGrade[c.Grade]--
	ix.pending = slices.DeleteFunc(ix.pending, func(other *Checkpoint) bool { return other == c })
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
		return c.Grade > pb.Grade_tainted && c.Dispute == "" && c.Doubt.Reason == "" && whySuspended(c) == "" && doubtEvenIfClean(c.Certificate) == ""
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
	ix.all = slices.Delete(ix.all, i, i+1)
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
