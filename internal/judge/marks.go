package judge

import "github.com/replayaudit/replayaudit/internal/pb"

// Marks counts the run's halts, lifted or not, and its recorded disputes. It never falls, so a ledger with fewer than
// were once seen has lost some.
func (j *Judge) Marks() int {
	halts := len(j.halts.lifted)
	if j.halts.stands {
		halts++
	}
	return min(halts, maxLiftedHaltsListed) + j.checkpoints.disputes
}

// HaltedUpTo returns the last step that the run's halts cover, lifted or not, or nil if it has had none. It is no
// earlier than any miss that the ledger has.
func (j *Judge) HaltedUpTo() *pb.Point {
	if j.halts.doubt == nil {
		return nil
	}
	return j.halts.doubt.UpTo
}
