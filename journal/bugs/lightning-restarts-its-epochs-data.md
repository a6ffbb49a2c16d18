# A Lightning job could not restart within an epoch

**How it showed.** Independent reviews of the frameworks killed jobs that save by `every_n_train_steps`. The restart was refused for its position in the data, or with that check off had other bits.

**Cause.** Lightning counts the batches that are done, but begins an ordinary loader again.

**Fix.** Such a checkpoint has each rank's random states from just before the epoch's iterator and its first batch. A restart makes the iterator from those, and passes over the batches that are done. Stateful loaders are left alone. So are jobs that already restarted without the check of their data, since the reading may take long.

**Test.** `test_a_restart_within_an_epoch_has_an_unbroken_jobs_bits`.

**Cost.** About 40 KB for each rank in such a checkpoint, under a new key. A restart reads the epoch's earlier batches again.
