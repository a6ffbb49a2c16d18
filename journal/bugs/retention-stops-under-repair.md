# Retention stopped when a job repaired every step

**How it showed.** Checkpoints of over 128 attempts ago are never deleted, so the disk fills.

**Cause.** A lineage lists 64 attempts, so the job takes its own old checkpoints for another training's.

**Fix.** A lineage keeps the number of its first attempt when it drops that from the list.

**Test.** `tests/exact/test_restarts.py::test_retention_goes_on_through_more_attempts_than_a_lineage_lists`.

**Cost.** One more field in the manifests and reports of runs with over 64 attempts.
