# `supervise` restarted a broken job for ever

**How it showed.** A job that always crashed before its first save was started without end.

**Found by** an independent review of the operator's tools.

**Cause.** Each start writes step 0 under a new path, which counted as progress.

**Fix.** Only another step, or other hosts, count.

**Test.** `TestANewCheckpointOfStepZeroIsNoProgress` in cmd/replayaudit/supervise_sight_test.go.

**Cost.** None.
