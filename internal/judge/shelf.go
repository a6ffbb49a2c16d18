package judge

import (
	"slices"

	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/pb"
)

const (
	maxCheckpoints = 4096
	// keptOfEachGrade checkpoints stay on the shelf however many of other grades follow them.
	keptOfEachGrade = 64
	// foldersOfEachGrade checkpoints keep their lists of files in memory.
	foldersOfEachGrade = 16
)

// shelf is what the ledger says about checkpoints.
type shelf struct {
	byKey map[checkpointKey]*Checkpoint
	// all is ordered by point, oldest first.
	all     []*Checkpoint
	pending []*Checkpoint
	ofGrade [pb.Grade_clean + 1]int
	// forgotten is the newest point to have left the shelf. No report up to it is taken any more,
	// so that no checkpoint is certified twice.
	forgotten point
	// disputes counts the certificates that were ever disputed. disputesDue still lack their entry.
	disputes    int
	disputesDue []*Checkpoint
}

// put applies a Certificate entry, which it may change.
func (s *shelf) put(cert *pb.Certificate, seq uint64) {
	key, folder := keyOfCertificate(cert), &pb.Checkpoint{Path: cert.Path, Files: cert.Files}
	c := &Checkpoint{Certificate: cert, Seq: seq, FolderID: checkpoint.ID(folder), Folder: folder}
	s.ofGrade[cert.Grade]++
	defer s.slim(cert.Grade)
	if cert.Grade != pb.Grade_pending {
		cert.Files = nil
	}
	if old := s.byKey[key]; old != nil {
		s.unlist(old)
		c.Overwritten = old.Overwritten
		*old = *c
		return
	}
	samePoint := func(a, b *pb.Point) bool { return pointOf(a) == pointOf(b) }
	if n := len(s.all); n > 0 && slices.EqualFunc(s.all[n-1].Ancestors, cert.Ancestors, samePoint) {
		cert.Ancestors = s.all[n-1].Ancestors // They take more memory than all the rest.
	}
	i := len(s.all)
	for ; i > 0 && pointOf(s.all[i-1]).compare(key.point) > 0; i-- {
		later := s.all[i-1]
		c.Overwritten = c.Overwritten || later.Path == c.Path && later.State != c.State
	}
	for _, earlier := range s.all[:i] {
		earlier.Overwritten = earlier.Overwritten || earlier.Path == c.Path && earlier.State != c.State
	}
	s.byKey[key], s.all = c, slices.Insert(s.all, i, c)
	if cert.Grade == pb.Grade_pending {
		s.pending = append(s.pending, c)
	}
	if len(s.all) > maxCheckpoints {
		s.forgetOldest()
	}
}

// slim lets go of the files of a grade's older checkpoints. The ledger has them.
func (s *shelf) slim(grade pb.Grade) {
	newer := 0
	for _, c := range slices.Backward(s.all) {
		if c.Grade == grade {
			if newer++; newer > foldersOfEachGrade {
				c.Folder = nil
			}
		}
	}
}

// unlist undoes the bookkeeping for a checkpoint's present grade.
func (s *shelf) unlist(c *Checkpoint) {
	s.ofGrade[c.Grade]--
	s.pending = slices.DeleteFunc(s.pending, func(other *Checkpoint) bool { return other == c })
}

func (s *shelf) forgetOldest() {
	i := slices.IndexFunc(s.all, func(c *Checkpoint) bool { return s.ofGrade[c.Grade] > keptOfEachGrade })
	c := s.all[i]
	s.unlist(c)
	delete(s.byKey, keyOfCertificate(c.Certificate))
	s.all = slices.Delete(s.all, i, i+1)
	if p := pointOf(c); p.compare(s.forgotten) > 0 {
		s.forgotten = p
	}
}

func (s *shelf) knows(key checkpointKey) bool {
	return s.byKey[key] != nil || key.compare(s.forgotten) <= 0
}

// victims returns the checkpoints that o overwrites and that are not yet marked.
func (s *shelf) victims(o *pb.Overwrite) (victims []*Checkpoint) {
	for _, c := range s.all {
		if c.Path == o.Path && c.State != o.State && !c.Overwritten && pointOf(c).compare(pointOf(o.By)) < 0 {
			victims = append(victims, c)
		}
	}
	return victims
}

// overwrite applies an Overwrite entry.
func (s *shelf) overwrite(o *pb.Overwrite) {
	for _, c := range s.victims(o) {
		c.Overwritten = true
	}
}
