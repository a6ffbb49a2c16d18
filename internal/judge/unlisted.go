package judge

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// Unlisted finds the newest checkpoint at a path in a run's stream, if it is too old for the judge to list it.
type Unlisted struct {
	Path        string
	certificate *pb.Certificate
	seq         uint64
	flaw        string
}

// Read takes in the entry at position seq. Give it each, in order.
func (u *Unlisted) Read(e *pb.Entry, seq uint64) {
	switch c, d, o, old := e.GetCertificate(), e.GetDispute(), e.GetOverwrite(), u.certificate; {
	case c.GetPath() == u.Path && pointOf(c).compare(pointOf(old)) >= 0:
		u.certificate, u.seq, u.flaw = proto.CloneOf(c), seq, ""
		u.certificate.Time = e.Time
	case d.GetPath() == u.Path && pointOf(d) == pointOf(old) && d.State == old.GetState():
		u.flaw = d.Reason
	case o.GetPath() == u.Path && pointOf(o.By).compare(pointOf(old)) > 0 && o.State != old.GetState():
		u.flaw = "another state was written to its folder"
	}
}

// TrustUnlisted completes the entry for which LiftHalt has returned ErrNotListed.
func (j *Judge) TrustUnlisted(lift *pb.HaltLifted, u *Unlisted) (err error) {
	if u.certificate == nil {
		return ErrNotListed
	}
	if u.flaw != "" {
		return fmt.Errorf("%s cannot be trusted: %s", u.Path, u.flaw)
	}
	lift.Relisted, lift.RelistedSeq = u.certificate, u.seq
	lift.TrustedSteps, err = j.trustableSteps(u.certificate)
	return err
}

// relist lets a trusted checkpoint be offered. It stays listed for as long as the next of its grade is not sound.
func (j *Judge) relist(lift *pb.HaltLifted) {
	if c := lift.Relisted; c != nil && j.checkpoints.byKey[keyOfCertificate(c)] == nil {
		j.checkpoints.put(proto.CloneOf(c), lift.RelistedSeq)
	}
}
