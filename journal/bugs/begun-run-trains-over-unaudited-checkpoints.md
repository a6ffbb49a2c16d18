# A run that has saved nothing trains over unaudited checkpoints

**How it showed.** An independent review took a run that had been killed before its first save, and trained in its folder without the audit. The next audited job began at step 0, and wrote over those checkpoints.

**Cause.** Once a run had begun, any checkpoint without a manifest was taken for one of its own that had been cut short.

**Fix.** Only a checkpoint that the run itself has noted as spoilt is passed over. Beside any other, step 0 takes an order.

**Test.** `test_a_run_that_has_saved_nothing_does_not_train_over_unaudited_checkpoints` in `tests/torch/test_restarts.py`.

**Cost.** If a job's only checkpoint was written within a step, and so has no grade, its restart takes that order too.
