# Open: retention stops when a job repairs every step

**How it shows.** Checkpoints of over 128 attempts ago are never deleted, so the disk fills.

**Cause.** A lineage lists 64 attempts, so the job takes its own old checkpoints for another training's.

**What was tried.** Nothing yet.

**Test.** `tests/exact/test_restarts.py::test_retention_goes_on_through_more_attempts_than_a_lineage_lists` is an expected failure.
