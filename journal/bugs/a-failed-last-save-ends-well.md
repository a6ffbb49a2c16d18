# A job whose last save failed exited with 0

**Found by** its expected failure, among the known issues of 0.4.0.dev10.

**How it showed.** The disk filled as the last checkpoint was written. The job logged that and exited with 0, so a scheduler took it for done, though its last steps were nowhere.

**Cause.** A failed save stops a job only at a later step, and the last save has none.

**Fix.** If a save has failed since the last good one, the script still runs to its end on every rank, and rank 0 then exits with 1. That holds for a framework's last save too, and not for a report-only job.

- To raise in `finish` would skip the script's own export, which may be all that is left.
- A launcher kills all ranks once one fails, and another rank may still be exporting. So the side channel stays open, and rank 0 waits up to `deadline_s` for the others' scripts to end.
- `os._exit` in a Python handler would skip the handlers that flush a script's logs. So the C library sets the code, after Python has shut down.
- An independent review found that a rank which `multiprocessing` has forked still exited with 0, as it leaves by `os._exit`. There that call now gives 1 in place of 0.

**Test.** `test_a_job_whose_last_save_fails_does_not_end_well`, under torchrun.

**Limits.** The 1 replaces any code of the script's own. An exact job has no last save of the audit's, and is unchanged.
