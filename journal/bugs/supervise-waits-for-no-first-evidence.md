# `supervise` did not wait for a run's first evidence

**How it showed.** The service was away from a job's launch until after its end. `supervise` gave up within a second of its return, though the agents delivered 5 s later.

**Found by** an independent review of the operator's tools.

**Cause.** Both waits for evidence ended at once for a run that the service did not know.

**Fix.** They last for `--grace` if the folder shows that the job has trained.

**Test.** `TestASupervisorWaitsForTheFirstEvidenceOfAJobThatHasTrained`.

**Cost.** A job whose evidence goes elsewhere is reported that much later.
