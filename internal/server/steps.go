package server

import (
	"sync"

	"github.com/replayaudit/replayaudit/internal/api"
	"github.com/replayaudit/replayaudit/internal/pb"
)

// steps is an experiment: every chip sends its claim for every step, and a checkpoint waits until
// the service itself has counted them all. The count is only in memory, which flatters it: to
// survive a change of owner, agents would have to keep each claim until its step was in the ledger.
type steps struct {
	sync.Mutex
	chips    uint32
	complete uint32 // Every chip has claimed every step up to this.
	claimed  map[uint32]map[uint32]bool
}

// count settles the sound claims in evidence, and holds back the reports that are ahead of them.
func (s *steps) count(evidence map[*api.Receipt]*pb.Evidence) {
	s.Lock()
	defer s.Unlock()
	for receipt, e := range evidence {
		c := e.GetClaim()
		if c.GetWork().GetKind() != pb.Work_gradient || c.Replay || c.Checks != pb.Claim_passed {
			continue
		}
		if s.claimed == nil {
			s.claimed = map[uint32]map[uint32]bool{}
		}
		if step := c.Work.Step; step > s.complete {
			if s.claimed[step] == nil {
				s.claimed[step] = map[uint32]bool{}
			}
			s.claimed[step][c.Work.Rank] = true
		}
		receipt.Outcome = api.Receipt_settled
		delete(evidence, receipt)
	}
	for s.chips > 0 && len(s.claimed[s.complete+1]) == int(s.chips) {
		s.complete++
		delete(s.claimed, s.complete)
	}
	for receipt, e := range evidence {
		if report := e.GetReport(); report != nil {
			if s.chips = report.Chips; len(s.claimed)+int(s.complete) > 0 && report.Lineage.Step > s.complete {
				delete(evidence, receipt)
			}
		}
	}
}
