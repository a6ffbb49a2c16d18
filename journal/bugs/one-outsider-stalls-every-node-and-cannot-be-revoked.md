# One host's credential could stall every node

**How it showed.** Thousands of checkpoints and doubts, in a run of its own, made each further doubt take seconds on every node, also after a restart. Meanwhile all answers were stale and `revoke` was refused.

**Cause.** Every doubt had the doubts of all checkpoints worked out anew, and a node waits for all runs before it answers about any. A first fix joined only doubts that followed each other.
Any entry between them undid that, clean certificates and taints cost a pass too, and the search for a checkpoint's parent made a pass quadratic.

**Fix.** A node makes one pass for each page of up to 1,024 entries, whatever their kinds, and one for every 256 evicted checkpoints. So the further it lags, the less an entry costs.
A pass finds spans and parents by binary search. A taint looks at the ancestry only of the checkpoints that it spoils. With the worst index that we could make, a pass takes 0.1 s, and a taint under 1 ms instead of 15.
Leaving out the checkpoints from before a doubt would not have helped, since the sender chooses where the doubt begins.

**Tests.** In internal/judge/doubts_cost_test.go: `TestNoMixOfEntriesCostsAPassForEach`, `TestATaintLooksOnlyAtTheCheckpointsThatItSpoils` and `TestNoDoubtDependsOnWhereBatchesEnd`.

**Cost.** Up to 256 more checkpoints of each run stay in memory, and a sorted copy of each distinct ancestry. An outsider can still load the service and fill the ledger, until it is revoked.
