# A report-only loop was stopped for skipping a batch

**How it showed.** A `continue` on all ranks ended the job with a `RuntimeError`. Found by an independent review of PyTorch loops.

**Cause.** That error was raised outside the guard that lets a report-only job go on.

**Fix.** A turn with no gradient and no optimizer's step is an empty step, which passes no sample. Only ending the audit was rejected, as that also ends the job's checkpoints.

**Test.** `tests/torch/test_loops_that_restart.py`.

**Cost.** None.
