# One host's credential can stall every node (open)

**How it showed.** Thousands of checkpoints and doubts, in a run of its own, make each further doubt take seconds on every node, also after a restart. Meanwhile all answers are stale and `revoke` is refused.

**Cause.** Every doubt has the doubts of all checkpoints worked out anew, and a node waits for all runs before it answers about any.

**What was tried.** Nothing yet. It is open.

**Test.** `TestADoubtLeavesEarlierCheckpointsAlone` in internal/judge/doubts_cost_test.go, which passes while the bug shows.
