# `supervise` dropped the checkpoint that a run was to begin from

**How it showed.** With another run's checkpoint in `REPLAYAUDIT_RESUME`, the job trained from step 0, and `supervise` exited with 0.

**Found by** an independent review of `supervise` beside PyTorch jobs.

**Cause.** It overwrote the variable with its own offer, which was empty.

**Fix.** The order is passed on until the run has a checkpoint of its own. If it has one already, `supervise` refuses to choose between them.

**Test.** `TestASupervisorNeitherDropsNorRepeatsAnOrderToBeginElsewhere` in cmd/replayaudit/supervise_sight_test.go.

**Cost.** The variable must be unset before `supervise` is started again.
