# A supervised PyTorch job ignored the path that `supervise` had advised

**How it showed.** After a restore `supervise` said to set `REPLAYAUDIT_RESUME`. Given step 40, the job went on from the backup's step 8.

**Found by** an independent review of the operator's tools.

**Cause.** Under `supervise`, any checkpoint of the run outranked an order, which was taken for an old one.

**Fix.** An order holds if it is in that variable, names the run's own checkpoint, and `supervise` offers nothing.

**Test.** `test_a_supervised_job_obeys_a_path_of_its_own_if_nothing_is_offered`.

**Cost.** None.
