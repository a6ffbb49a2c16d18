# One full disk blocked the cold start

**How it showed.** After a power cut, the node that was chosen had no room to rewrite its copy. Two healthy nodes with the same log waited for it for ever.

**Cause.** A tie between logs went to the first name, and a waiting node did not say whether it had room.

**Fix.** A waiting node reports whether it has room, and a tie goes to one that has. If only a full disk holds the longest log, the cluster must still wait for room there.

**Test.** `TestAColdStartPassesOverAFullDisk` in `internal/ledger`.

**Cost.** None.
