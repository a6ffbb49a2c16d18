# A purge of old files stranded a run

**How it showed.** The site deleted files that had not changed for some days. `secret` and `run.json` went first, and the run could not use its fresh checkpoints.

**Found by** an independent review of what other projects' users report.

**Cause.** The folder's notes are written once.

**Fix.** Rank 0 touches them with each checkpoint, or every six hours if there are over 256. The attempts' own files keep their times, which are read, so that of the present attempt is put back if it goes.

**Test.** `tests/library/test_failing_storage.py::test_a_purge_of_old_files_leaves_a_run_its_notes`, and the next.

**Cost.** Some tens of calls for each checkpoint. Old checkpoints and step logs still go, as does all of a run that stands still.

**It came back with saves in the background.** The notes are touched once a checkpoint is reported, so a purge during the writing still took them. Touching them before the save would add about 45 calls to the stall, which on NFS is more than copying a rank's share. So the running job puts `key`, `secret` and `run.json` back too, unless the folder is another one by then. See `test_a_running_job_puts_back_its_identity_after_a_purge`.
