package judge

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// maxVerdictClaims keeps a case file with hundreds of dissenters from being stored hundreds of times.
const maxVerdictClaims = 32

// newVerdict builds the verdict against the chip of the accused claim. The verdict stores that claim first,
// then the witnesses', then as many of all as fit; Rederive relies on this order.
func newVerdict(run, follows string, accused *pb.Claim, witnesses, all []*pb.Claim, closedBy []string) *pb.Verdict {
	chip := accused.Chip
	v := &pb.Verdict{
		Id: id(run, chip.Host, chip.Name, chip.Serial), Run: run,
		Attempt: accused.Work.Attempt, Step: accused.Work.Step,
		Host: chip.Host, Chip: chip.Name, Serial: chip.Serial,
		Claimed:  accused.Fingerprint,
		Claims:   append([]*pb.Claim{accused}, witnesses...),
		ClosedBy: closedBy, Follows: follows,
	}
	if follows != "" {
		v.Id = id(v.Id, follows)
	}
	for _, w := range witnesses {
		v.Witnesses = append(v.Witnesses, &pb.Witness{Host: w.Chip.Host, Chip: w.Chip.Name, Fingerprint: w.Fingerprint})
	}
	for _, c := range all {
		if len(v.Claims) < maxVerdictClaims && !slices.Contains(v.Claims, c) {
			v.Claims = append(v.Claims, c)
		}
	}
	return v
}

// Rederive applies the voting rules again to the claims stored in a verdict. It returns an error unless they
// give exactly that verdict. Readers use it to check the ledger without trusting the node that wrote it.
func Rederive(v *pb.Verdict) error {
	if len(v.GetClaims()) <= len(v.GetWitnesses()) {
		return errors.New("it lacks the claims of the accused and the witnesses")
	}
	if err := validateCaseFile(&pb.CaseFile{Work: v.Claims[0].GetWork(), Claims: v.Claims, Links: v.Links}); err != nil {
		return fmt.Errorf("its claims are malformed: %w", err)
	}
	derived := rejudge(v)
	if derived == nil {
		return fmt.Errorf("its claims do not convict %s", v.Claims[0].Chip.Name)
	}
	derived.Time = v.Time
	if !proto.Equal(derived, v) {
		return errors.New("its claims give a different verdict from the one that is stored")
	}
	return nil
}

// rejudge returns the verdict that the stored claims give, or nil.
func rejudge(v *pb.Verdict) *pb.Verdict {
	// The verdict does not say which chips were disqualified at the time, so count only its witnesses.
	listed := v.Claims[1 : 1+len(v.Witnesses)]
	disqualified := func(claim *pb.Claim) bool {
		return !slices.ContainsFunc(listed, func(w *pb.Claim) bool { return keyOfChip(w.Chip) == keyOfChip(claim.Chip) })
	}
	closed := len(v.ClosedBy) == 2 && v.ClosedBy[0] != v.ClosedBy[1]
	if v.Claims[0].Work.Kind == pb.Work_message {
		if !closed {
			return nil
		}
		return rejudgeLink(v, disqualified)
	}
	c := &pb.Case{Unheard: v.Claims}
	if closed {
		c = &pb.Case{Heard: v.Claims}
	}
	if witnesses := newVote(c).convict(0, disqualified); witnesses != nil {
		return newVerdict(v.Run, v.Follows, v.Claims[0], witnesses, v.Claims, v.ClosedBy)
	}
	return nil
}
