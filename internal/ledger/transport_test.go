package ledger

import "testing"

func TestADamagedProposalReachesNoDisk(t *testing.T) {
	t.Parallel()
	c, entry := startCluster(t, 3), "guilty"
	follower := c.roles()[1]
	c.damageOnce.Store(&entry)
	follower.write(entry)
	c.expect(entry, c.nodes...)
	if c.damageOnce.Load() != nil {
		t.Error("no message was damaged")
	}
}
