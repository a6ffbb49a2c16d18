# The Slurm example waited for ever for a drained node

**Found by** an independent review of the operator's tools.

**How it showed.** With five nodes idle and one drained, the job stayed pending. By Slurm's source, its ranks would also share one core where tasks are bound.

**Cause.** `sinfo --states idle` lists drained, reserved and silent nodes too. And `srun --exclusive` gives a task one CPU unless it asks for more.

**Fix.** The example keeps only nodes that are plainly idle or powered down, gives up on a queue after 15 minutes, and asks for each node's CPUs. The binding was not tried on a Slurm that binds.

**Test.** `tests/documents/test_slurm_example.py`.

**Cost.** A start that has queued for 15 minutes counts as failed.
