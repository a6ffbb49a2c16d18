# After `ledger restore`, a run went back to step 0

**How it showed.** The backup was older than every checkpoint that retention had kept, but for that of step 0. `resume` gave that one without a word of the others, and `supervise` started over.

**Found by** an independent tester of the operator's tools.

**Cause.** The run's folder was consulted only if the service offered nothing.

**Fix.** Step 0 is refused if the folder has later checkpoints of two or more steps that come after all that the service has graded. One alone is what a kill in the first save leaves.

**Test.** `TestStepZeroIsNotGivenInPlaceOfCheckpointsThatTheServiceLacks` in `cmd/replayaudit/unheard_test.go`.

**Cost.** A young job that ends before any of its checkpoints is graded restarts only once that evidence has arrived, or from a path.
