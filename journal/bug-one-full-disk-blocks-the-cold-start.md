# One full disk blocked the cold start

**This bug is open.** No fix has been tried yet.

**How it showed.** After a power cut, the node that was chosen had no room to rewrite its copy. Two healthy nodes with the same log waited for it for ever.

**Cause.** A tie between logs went to the first name, and a waiting node did not say whether it had room.

**Test.** `TestAColdStartPassesOverAFullDisk` in `internal/ledger`, an expected failure.
