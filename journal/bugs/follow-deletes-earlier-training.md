# `verify --follow` deleted the clean copies of earlier training

**How it showed.** A run with three clean copies was started again from step 0. After three proofs of the new training they were gone, though the runbook says that nothing of the earlier training is deleted.

**Found by** an independent tester of the operator's tools.

**Cause.** The follower kept the three newest copies by attempt and step, whatever they descended from.

**Fix.** It deletes a copy only if that led to as many newer ones as it keeps.

**Test.** `TestPruningSparesTheCopiesOfOtherTraining` in `internal/proof`.

**Cost.** Up to `--keep` copies stay for each training or branch that was given up, and before an attempt that left no checkpoint, until a person deletes them.
