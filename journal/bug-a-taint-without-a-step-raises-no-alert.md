# A taint without a first bad step raised no alert

**How it showed.** A job that begins from a tainted checkpoint, or accepts a doubtful one, gets no certificates. `replayaudit_run_tainted` stayed at 0, and `status` exited with 0.

**Found by** an independent tester of exact jobs, from reading.

**Cause.** Both went by the first bad step, which such a run does not have.

**Fix.** Both go by the grade that the run's steps have earned. One spoilt save does not count, as the training is sound: `checkpoints` lists it, and `CleanPointAgeing` fires if they all are.

**Test.** `TestATaintWithoutAFirstBadStepShowsInTheMetricsAndTheStatus` in `cmd/replayaudit`.

**Cost.** `RunNotCertified` now also fires for a job that was told to accept such a checkpoint.
