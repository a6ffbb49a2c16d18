# A verifier could delete the run's files if the spool's folder held them

**How it showed.** With `REPLAYAUDIT_SPOOL` set to the job's working folder, a verifier's command deleted a checkpoint.

**Cause.** The view keeps the spool writable, with all that is in it.

**Fix.** No view is made, and so no verifier starts, if a spool holds the run's, the output or the working folder.

**Test.** `cmd/replayaudit/verify_test.go::TestAVerifierRefusesASpoolThatHoldsTheRun`

**Cost.** Such a job needs a folder of its own for the spool.
