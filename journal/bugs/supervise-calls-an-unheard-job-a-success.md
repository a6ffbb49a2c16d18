# `supervise` called a job that it never heard of a success

**How it showed.** Without `--folder`, it exited with 0 for a job that was not audited, or that sent its evidence elsewhere. With or without that flag,
it did the same for a later start of a run that the service knew.

**Cause.** It took the lack of a verdict or a taint for good news, unless a folder showed that an unknown run had trained.

**Fix.** Success needs a newer attempt in the ledger than before the start, or else a folder that shows no training beyond what the service knows.

**Test.** `TestASupervisorCallsNoJobThatItKnowsNothingOfASuccess`, in `cmd/replayaudit/supervise_test.go`.

**Cost.** A sound job whose evidence is all later than `--settle` ends with exit code 1.

**Found in review.** One early report was enough, so a job whose hosts were cut off halfway was a success, whatever happened to it afterwards. Now the service must also have
heard of the last checkpoint that the run's folder shows, and `supervise` waits up to `--grace` for that. `TestAJobWhoseLastCheckpointTheServiceHasNotHeardOfIsNoSuccess` shows it.
This needs a supervisor that sees the folder, and says nothing of the steps after the last checkpoint.
