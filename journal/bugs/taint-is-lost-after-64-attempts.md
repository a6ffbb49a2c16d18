# A taint was lost after 64 attempts

**How it showed.** Verifiers convicted a step, and the job did not know. Its checkpoints were `tainted` for 64 attempts, and then certified and offered again.

**Cause.** A lineage lists 64 ancestors. Only checkpoints that were certified before the conviction passed the taint on.

**Fix.** Every certificate that descends from a bad step spoils its own step, whatever its grade and whichever came first. So does the first report of each attempt, in case it saves nothing.

**Test.** `TestATaintIsPassedOnThroughAnyNumberOfAttempts` in `internal/judge`.

**Cost.** At most one more ledger entry for each tainted attempt.
