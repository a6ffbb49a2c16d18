package judge

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/standing"
)

// A run may begin from another run's checkpoint. That one's standing there counts here as a finding about its step.
// The ledger has only the origin: each node works out the rest.

// Mark is such a finding. The zero value means that there is none.
type Mark struct {
	// Kind is doubted, or unfollowed if no proof of an heir's own steps answers it, or rejected.
	Kind standing.Kind
	// Why ends the reason, if that is not that run's own distrust.
	Why string
}

// MarkOf returns what a checkpoint's standing means for the runs that began from it.
func MarkOf(s standing.Standing) Mark {
	switch {
	case s.Level >= standing.Suspended:
		return Mark{Kind: standing.Rejected}
	case s.AwaitsTrust:
		return Mark{standing.Unfollowed, "which is in doubt since that run was halted"}
	case s.BeyondProof:
		return Mark{Kind: standing.Unfollowed}
	case s.Level > standing.Sound:
		return Mark{Kind: standing.Doubted}
	}
	return Mark{}
}

// Or returns the worse of two marks.
func (m Mark) Or(other Mark) Mark {
	order := []standing.Kind{standing.Doubted, standing.Unfollowed, standing.Rejected}
	if slices.Index(order, other.Kind) > slices.Index(order, m.Kind) {
		return other
	}
	return m
}

// ValidateOrigin bounds what Essentials keeps.
func ValidateOrigin(o *pb.Origin) error {
	if o == nil {
		return nil
	}
	if o.At.GetStep() == 0 || o.Lineage == nil || len(o.Lineage.Ancestors) > maxAncestors {
		return errors.New("an origin must have a step and a lineage")
	}
	if len(o.Folder) > maxTextBytes {
		return fmt.Errorf("an origin's folder may have at most %d bytes", maxTextBytes)
	}
	if o.Earlier.GetEarlier() != nil {
		return errors.New("an origin may have only one earlier origin")
	}
	return cmp.Or(checkLength("an origin's run, key and state", o.Run, o.Key, o.Lineage.State), ValidateOrigin(o.Earlier))
}

// Essentials leaves out what no mark depends on, since a host could make that large.
func Essentials(o *pb.Origin) *pb.Origin {
	if o == nil {
		return nil
	}
	plain := func(p *pb.Point) *pb.Point { return &pb.Point{Attempt: p.GetAttempt(), Step: p.GetStep()} }
	l := o.Lineage
	kept := &pb.Lineage{Attempt: l.Attempt, Step: l.Step, State: l.State, Grade: l.Grade, FirstAttempt: l.FirstAttempt}
	for _, p := range l.Ancestors {
		kept.Ancestors = append(kept.Ancestors, plain(p))
	}
	return &pb.Origin{Run: o.Run, Lineage: kept, At: plain(o.At), Folder: o.Folder, Key: o.Key, Earlier: Essentials(o.Earlier)}
}

func (ls *launches) isNewOrigin(o *pb.Origin) bool {
	if o == nil || len(ls.origins) >= maxSpans {
		return false
	}
	o = Essentials(o)
	return !slices.ContainsFunc(ls.origins, func(old *pb.Origin) bool { return proto.Equal(old, o) })
}

// Origins returns the other runs' checkpoints that this one began from. The list only grows.
func (j *Judge) Origins() []*pb.Origin { return slices.Clip(j.launches.origins) }
