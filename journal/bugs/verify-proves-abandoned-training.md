# `verify` proved the training that had been given up

**How it showed.** A job was started from step 0 by mistake, and then taken back to its earlier training. Until its next checkpoint, `verify` and `supervise --verify` proved the mistaken training and exited with 0, while `resume` gave an unproved checkpoint.

**Found by** an independent tester who attacked [the fix for `resume`](a-restart-from-earlier-training-is-forgotten.md).

**Cause.** `verify` did not tell the service which training the newest start had gone on with.

**Fix.** It sends the folder's note, as `resume` does.

**Test.** `TestVerifyProvesTheTrainingThatTheJobHasGoneBackTo` in `cmd/replayaudit/unheard_test.go`.

**Cost.** If the other training got further, `verify` exits with 1 for a checkpoint that is clean already, until the job saves again.
