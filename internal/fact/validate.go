package fact

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/replayaudit/replayaudit/internal/pb"
	"github.com/replayaudit/replayaudit/internal/pb/factpb"
)

const (
	// RandomBytes is the length of a run's id and of a segment's nonce.
	RandomBytes = 16
	// MaxAccused bounds the chips of a finding, and the findings of an outcome.
	MaxAccused = 64
	// MaxListed bounds the other lists. A writer with more to say states several facts.
	MaxListed = 4096

	maxParents   = 32
	maxTextBytes = 4096
)

var (
	errTooLarge = fmt.Errorf("a fact may have at most %d bytes", MaxBytes)
	errBothWays = errors.New("a chip cannot both join and leave")
)

// validate looks at one fact alone. Those that it refers to may come later, or never. With isNewer, a kind of fact
// or of finding that this release does not know is valid.
func validate(f *factpb.Fact, isNewer bool) error {
	if len(f.GetRun()) != RandomBytes {
		return fmt.Errorf("a fact must have a run's id of %d bytes", RandomBytes)
	}
	switch body := f.Body.(type) {
	case *factpb.Fact_Roster:
		return validateRoster(body.Roster)
	case *factpb.Fact_Segment:
		s := body.Segment
		return cmp.Or(
			need(len(s.GetNonce()) == RandomBytes && s.Attempt > 0, "a segment must have a nonce and an attempt"),
			need(areIDs(s.GetParents(), maxParents) && mayBeState(s.GetContinues()) && mayBeID(s.GetRoster()), "a segment must give at most 32 parents, and everything by its id"))
	case *factpb.Fact_Checkpoint:
		c := body.Checkpoint
		return need(isID(c.GetState().GetSegment()) && isID(c.Manifest) && mayBeState(c.LastPassedSample), "a checkpoint must have a segment and a manifest's digest")
	case *factpb.Fact_Label:
		return need(body.Label != nil && mayBeID(body.Label.Checkpoint), "a label must be for the run or for a checkpoint")
	case *factpb.Fact_Finding:
		return validateFinding(body.Finding)
	case *factpb.Fact_Certificate:
		c := body.Certificate
		return need(isID(c.GetCheckpoint()) && c.Grade >= pb.Grade_sampled && len(c.Unseen) <= MaxListed, "a certificate must give a checkpoint a grade of sampled or better")
	case *factpb.Fact_Proof:
		return need(isID(body.Proof.GetCheckpoint()), "a proof must be of a checkpoint")
	case *factpb.Fact_Clearance:
		c := body.Clearance
		excuses := areCases(c.GetExcusedCases()) && isID(c.ExcusedThrough.GetSegment())
		return cmp.Or(
			need(isChip(c.GetChip()) && len(c.Steps) > 0 && areSteps(c.Steps), "a clearance must have a chip and its steps"),
			need(excuses || len(c.GetExcusedCases()) == 0 && c.GetExcusedThrough() == nil, "a clearance that excuses steps must say which, and for which cases"))
	case *factpb.Fact_Outcome:
		o := body.Outcome
		err := need(o.GetCase() != "" && len(o.Instead) <= MaxAccused, "an outcome must have a case, and at most 64 findings")
		for _, f := range o.GetInstead() {
			err = cmp.Or(err, validateFinding(f), need(f.GetCase() != o.Case, "an outcome cannot hold a finding that it ends"))
		}
		return err
	case *factpb.Fact_Repair:
		r := body.Repair
		return need(areCases(r.GetCases()) && r.UnixMs > 0 && areIDs(r.BegunBefore, MaxListed), "a repair must have its cases and a time")
	case *factpb.Fact_Trust:
		t := body.Trust
		return need(areCases(t.GetHalts()) && t.Number > 0 && mayBeID(t.Checkpoint) && mayBeState(t.LiftedAt), "a choice must have its halts and a number")
	}
	return need(isNewer, "a fact must say something")
}

func validateRoster(r *factpb.Roster) error {
	isWhole := func(packed []byte) bool {
		return len(packed)%len(Chip{}) == 0 && len(packed) <= maxRosterChips*len(Chip{})
	}
	if r == nil || !mayBeID(r.Base) || !isWhole(r.Joined) || !isWhole(r.Left) {
		return fmt.Errorf("a roster must give its base by id, and list at most %d whole chips each way", maxRosterChips)
	}
	joined, left := Chips(r.Joined), Chips(r.Left)
	for _, chips := range [][]Chip{joined, left} {
		for i := 1; i < len(chips); i++ {
			if compareChips(chips[i-1], chips[i]) >= 0 {
				return errors.New("a roster's chips must be sorted, with no repeats")
			}
		}
	}
	if overlap(joined, left) {
		return errBothWays
	}
	return nil
}

// validateFinding also refuses a part that the finding's kind has no use for, since its writer would expect that to count.
func validateFinding(f *factpb.Finding) error {
	if f.GetCase() == "" || !areSteps(f.Steps) || !mayBeID(f.Checkpoint) || len(f.Accused) > MaxAccused || !all(f.Accused, isChip) {
		return errors.New("a finding must have a case, valid steps, and at most 64 chips, each with its host")
	}
	steps, checkpoint, halts := len(f.Steps) > 0, len(f.Checkpoint) > 0, f.LastAttempt > 0
	switch f.Kind {
	case factpb.Finding_unset:
		return errors.New("a finding must have a kind")
	case factpb.Finding_alarm, factpb.Finding_spoiled, factpb.Finding_missed, factpb.Finding_dissent:
		return need(steps && !checkpoint && !halts, "that kind of finding must be about steps, and nothing else")
	case factpb.Finding_rejected, factpb.Finding_refuted, factpb.Finding_unfollowed:
		return need(checkpoint && !steps && !halts, "that kind of finding must be about a checkpoint, and nothing else")
	case factpb.Finding_verdict, factpb.Finding_suspicion:
		return need(len(f.Accused) > 0 && !checkpoint && !halts, "that kind of finding must be about chips and their steps")
	case factpb.Finding_halt:
		return need(halts && !steps && !checkpoint, "a halt must give its last attempt, and nothing else")
	}
	return nil
}

func need(ok bool, problem string) error {
	if ok {
		return nil
	}
	return errors.New(problem)
}

func all[T any](items []T, ok func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !ok(item) })
}

func isID(b []byte) bool                  { return len(b) == len(ID{}) }
func mayBeID(b []byte) bool               { return len(b) == 0 || isID(b) }
func areIDs(ids [][]byte, limit int) bool { return len(ids) <= limit && all(ids, isID) }
func mayBeState(s *factpb.State) bool     { return s == nil || isID(s.Segment) }
func isChip(c *factpb.Chip) bool          { return c.GetHost() != "" }

func areCases(cases []string) bool {
	return len(cases) > 0 && len(cases) <= MaxListed && !slices.Contains(cases, "")
}

func areSteps(steps []*factpb.Steps) bool {
	return len(steps) <= MaxListed && all(steps, func(s *factpb.Steps) bool { return isID(s.GetSegment()) && s.After < s.Through })
}
