package judge

import (
	"testing"

	"github.com/replayaudit/replayaudit/internal/pb"
)

// Each repair begins an attempt, and a lineage lists only the last 64.
func TestAWithdrawalOutlastsTheListedAncestors(t *testing.T) {
	for _, attemptsPerCheckpoint := range []uint32{1, 30, 100} {
		s := newSession(t)
		var ancestors []*pb.Point
		save := func(at *pb.Point) {
			r := reportAt(at)
			r.Lineage.Grade, r.Lineage.Ancestors = pb.Grade_screened, ancestors[max(0, len(ancestors)-maxAncestors):]
			s.send(reported(r, "h0", "h1", "h2")...)
		}
		save(parsePoint("1/10"))
		work, chip := &pb.Work{Attempt: 1, Step: 21, Kind: pb.Work_exchange}, chipNamed("h3w0")
		doubt := &pb.Doubt{Chip: chip, At: parsePoint("1/21"), FirstAttempt: 1, LastPassedSample: parsePoint("1/15")}
		s.send(relayed(&pb.CaseFile{Work: work, Suspects: []*pb.Chip{chip}, Doubts: []*pb.Doubt{doubt}}, "h0", "h1")...)
		for attempt := uint32(2); attempt <= 300; attempt++ {
			if ancestors = append(ancestors, &pb.Point{Attempt: attempt - 1, Step: 18 + attempt}); attempt%attemptsPerCheckpoint == 0 {
				save(&pb.Point{Attempt: attempt, Step: 19 + attempt})
			}
		}
		var offered []string
		for c := range s.judge.Tolerable(Tolerance{Doubtful: true}, pb.Grade_sampled) {
			offered = append(offered, c.Path)
		}
		if len(offered) != 1 || offered[0] != "/saved/1-10" || s.judge.Doubtful().Withdrawn < 3 {
			t.Errorf("with a checkpoint every %d attempts, %d are withdrawn and these are offered: %v", attemptsPerCheckpoint, s.judge.Doubtful().Withdrawn, offered)
		}
	}
}
