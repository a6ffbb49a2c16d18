# A follower with a larger quota hid a full ledger

**How it showed.** While a full node led, a follower that was restarted with eight times the quota gave fresh answers, and passed a faulty host whose evidence waited.

**Found by** an independent review of the operator's tools.

**Cause.** It asked the leader only once it had used a quarter of its own quota.

**Fix.** It asks each new leader once, and then goes by that leader's quota.

**Test.** `TestAFollowerWithALargerQuotaKnowsThatTheLeaderIsFull` in `internal/ledger`.

**Cost.** One call for each change of leader.
