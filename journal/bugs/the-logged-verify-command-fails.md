# The `verify` command in a job's log did not work

**How it showed.** After a naming, a one-machine job printed `replayaudit verify NAME`, which asks a shared service. Found by an independent review of a newcomer's first week.

**Cause.** It had the run's bare name.

**Fix.** It has the run's folder and its service, quoted, as the job's other last lines do.

**Test.** `tests/torch/test_loops_that_restart.py`.

**Cost.** None.
