# A node without its files stayed in its cluster

**How it showed.** A purge deleted the leader's files and left its folders. It went on leading, nothing was certified, and `status` called all three nodes well. With both followers' files purged, a verdict was reported that one disk of three held.

**Found by** an independent review of the fixes to the ledger.

**Cause.** A node looked for its files only at the end of a call, and then failed only that call. Raft's heartbeats and acknowledgements pass no such check.

**Fix.** A node of a cluster also looks in each round of `maintain`, about once a second. If its log is gone it stops its member and says why. It joins again once the log is back, or after a restart. If the log was replaced, only a restart will do.

It does not ask to be admitted at once, as it does after damage: if the storage of all nodes were away, they would begin an empty ledger. A follower could still acknowledge until its next look, which [a later fix](nodes-acknowledge-without-their-databases.md) ended.

**Test.** `TestANodeLeavesItsClusterWhileItsLogIsAway` in `internal/ledger`.

**Cost.** One small listing a second. A node whose folders are deleted too now waits for a person's restart. Before, etcd ended the process within 30 s, and a supervisor could restart it.
