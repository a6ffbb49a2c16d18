# After `ledger restore`, a run went back to step 0

**How it showed.** The backup was older than every checkpoint that retention had kept, but for that of step 0. `resume` gave that one without a word of the others, and `supervise` started over.

**Found by** an independent tester of the operator's tools.

**Cause.** The run's folder was consulted only if the service offered nothing.

**Fix.** Step 0 is refused if the folder has later checkpoints of two or more steps that come after all that the service has graded. One alone is what a kill in the first save leaves.

**Test.** `TestStepZeroIsNotGivenInPlaceOfCheckpointsThatTheServiceLacks` in `cmd/replayaudit/unheard_test.go`.

**Still open.** A second tester showed that a lone finished checkpoint is still passed over (`TestKnownBugStepZeroIsGivenInPlaceOfALoneCheckpointThatTheServiceLacks`). That costs at most one interval's training, and no file is deleted at the start.
The folder cannot show that a checkpoint was ever certified: a job that is killed between writing it and its hosts' reports leaves the same files. To refuse there too would make every such kill wait for a person.

**Cost.** A young job that ends before any of its checkpoints is graded restarts only once that evidence has arrived, or from a path.
