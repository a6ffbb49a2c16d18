package judge

import (
	"slices"
	"testing"

	"github.com/replayaudit/replayaudit/internal/pb"
)

func TestAVerdictCitesTheEarliestErrorWhoseEvidenceHasArrived(t *testing.T) {
	evidenceAt := func(step uint32) []*pb.Evidence {
		work := &pb.Work{Attempt: 1, Step: step, Kind: pb.Work_gradient}
		claims := parseClaims(work, "h1w0 trained BAD\nh0w0 replayed GOOD\nh2w0 replayed GOOD")
		return relayed(&pb.CaseFile{Work: work, Claims: claims}, "h0", "h1")
	}
	s := newSession(t)
	s.send(slices.Concat(evidenceAt(4), evidenceAt(2))...)
	if verdicts := s.judge.Verdicts(); len(verdicts) != 1 || verdicts[0].Step != 2 {
		t.Errorf("want one verdict, about step 2; got %v", verdicts)
	}
}
