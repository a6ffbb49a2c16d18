# One host's credential can stall every node (eased, and still open)

**How it showed.** Thousands of checkpoints and doubts, in a run of its own, make each further doubt take seconds on every node, also after a restart. Meanwhile all answers are stale and `revoke` is refused.

**Cause.** Every doubt has the doubts of all checkpoints worked out anew, and a node waits for all runs before it answers about any.

**What was tried.** Doubts that follow each other in the ledger are now worked out together, with the same result. And a pass finds a checkpoint's spans in an index. So the case above no longer holds up `revoke` or a restart. But each call still costs a pass over the run's checkpoints, now and at every restart, and `parentOf` can make that pass quadratic. To end that, a node must stop waiting for all runs, or a pass must not depend on the run's size.

**Test.** `TestABatchOfDoubtsIsWorkedOutOnce` in internal/judge/doubts_cost_test.go, and beside it `TestADoubtLeavesEarlierCheckpointsAlone`, which passes while the rest shows.
