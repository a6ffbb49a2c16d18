// Package usable decides whether a checkpoint may be used. Decide is the only such rule: offers, listings, the pins of
// retention and the marks that other runs inherit all gather facts, and ask it. It has no state and does no I/O.
//
// A fact that is left out counts for the checkpoint, and no further fact ever lifts a bar. So a caller may ask before it
// has the costly ones, such as the state of the files, and again only if there is no bar yet.
package usable

import (
	"cmp"
	"errors"

	"github.com/replayaudit/replayaudit/internal/checkpoint"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// Facts are what is known of a checkpoint.
type Facts struct {
	// Grade and Reason are its certificate's.
	Grade  pb.Grade
	Reason string
	// Dispute is the evidence against it that came after its certificate, or that is still to be judged.
	Dispute string
	// Overwritten says that another state was written to its folder.
	Overwritten bool
	// Doubt says why its unproved steps may be wrong. If it is Withdrawn, there is evidence that one is.
	Doubt     string
	Withdrawn bool
	// PassedOver says that an operator chose another after a halt, and OtherTraining that the run has begun again since.
	PassedOver, OtherTraining bool
	// OriginUnread says that it may descend from another run, whose standing has yet to be read.
	OriginUnread bool
	Files        Files
}

// Files has what each party has found wrong with a checkpoint's files.
type Files struct {
	// Caller is the finding of whoever asks.
	Caller error
	// Here is this node's, as checkpoint.Monitor.Check gives it.
	Here error
	// Reported is the last finding in the ledger. Unwatched says that no agent would add one.
	Reported  error
	Unwatched bool
}

// Terms say what the caller will take. By default that is any certified checkpoint with nothing against it.
type Terms struct {
	// Accept is the lowest grade.
	Accept pb.Grade
	// Withdrawn includes Doubtful.
	Doubtful, Withdrawn bool
	// ReadsFiles says that the caller checks the files itself, and so need not wait for this node to.
	ReadsFiles bool
	// Recheck says that it will even read those that others have found lost, since they may be back.
	Recheck bool
}

// Bar is why a checkpoint may not be used. Of several, the first in this order is given.
type Bar uint8

// The bars.
const (
	None Bar = iota
	Uncertified
	Disputed
	Overwritten
	Withdrawn
	Doubtful
	LesserGrade
	PassedOver
	OtherTraining
	OriginUnread
	// BadFiles includes those that are still being checked.
	BadFiles
)

// Decide returns None if a checkpoint may be used on some terms.
func Decide(f Facts, t Terms) Bar {
	switch {
	case f.Grade < pb.Grade_sampled:
		return Uncertified
	case f.Dispute != "":
		return Disputed
	case f.Overwritten:
		return Overwritten
	case f.Withdrawn && !t.Withdrawn:
		return Withdrawn
	case f.Doubt != "" && !t.Doubtful && !t.Withdrawn:
		return Doubtful
	case f.Grade < t.Accept:
		return LesserGrade
	case f.PassedOver:
		return PassedOver
	case f.OtherTraining:
		return OtherTraining
	case f.OriginUnread:
		return OriginUnread
	}
	if problem := f.Files.Problem(t); problem == nil || t.Recheck && f.Files.Caller == nil && !errors.Is(problem, checkpoint.ErrUnfinished) {
		return None
	}
	return BadFiles
}

var errUnchecked = errors.New("not checked: it is old, and this node cannot see the run's folder")

// Problem returns the finding that counts, or nil. If this node cannot tell, that is the ledger's. Without one the files
// count as intact, since a host read them back for the certificate.
func (f Files) Problem(t Terms) error {
	switch {
	case f.Caller != nil:
		return f.Caller
	case !errors.Is(f.Here, checkpoint.ErrUnseen) && !(t.ReadsFiles && errors.Is(f.Here, checkpoint.ErrUnfinished)):
		return f.Here
	case f.Reported == nil && f.Unwatched:
		return errUnchecked
	}
	return f.Reported
}

// Explain words what Decide finds. It returns nil for None.
func Explain(f Facts, t Terms) error {
	bar := Decide(f, t)
	if bar == None {
		return nil
	} else if bar == BadFiles {
		return f.Files.Problem(t)
	}
	return errors.New([...]string{
		Uncertified:   cmp.Or(f.Reason, "it is not certified"),
		Disputed:      f.Dispute,
		Overwritten:   "another state was written to its folder",
		Withdrawn:     "withdrawn: " + f.Doubt,
		Doubtful:      "doubtful: " + f.Doubt,
		LesserGrade:   "it is only " + f.Grade.String(),
		PassedOver:    "an operator has gone back to another",
		OtherTraining: "the run has begun again since",
		OriginUnread:  "the run that it began from has yet to be read",
	}[bar])
}
