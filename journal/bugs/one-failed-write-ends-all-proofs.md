# One failed write of a step log ended all proofs

**How it showed.** One rank's `mkdir` failed once on shared storage, and no later checkpoint could become `clean`. Found by an independent review of reports from shared storage.

**Cause.** The log was tried once, and then dropped.

**Fix.** It is tried three times, and kept for each later checkpoint and the job's end.

**Test.** `tests/torch/test_loops_that_restart.py`.

**Cost.** A log is still lost if the job dies before the storage recovers.
