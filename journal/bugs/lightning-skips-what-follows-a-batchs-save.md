# A Lightning restart skipped what follows a batch's save

**Found by** an independent review of the frameworks.

**How it showed.** After a restart from an epoch's last batch, `EarlyStopping` had missed a score, or the job drew other numbers. Within an epoch, a validation that was due was lost likewise.

**Cause.** Lightning passes over the rest of that batch and epoch. The adapter made it up only for jobs with `ReduceLROnPlateau`.

**Fix.** Every job takes that path. A checkpoint also holds what training has logged for `EarlyStopping`. That callback, and each saver with a monitor, then gets the epoch's end. An older checkpoint lacks the key, and restarts as before, so its proofs still fit. These scores no longer withdraw a run if they do not repeat.

**Tests.** `test_a_restart_from_an_epochs_last_batch_has_the_unbroken_weights`, `test_a_restart_from_a_batch_makes_up_the_validation_that_followed_it`. One case of `test_a_restart_whose_rows_draw_is_not_refused` was mended too. Eight generated jobs that save by steps were all proved.

**Cost.** Such a restart validates first. It needs its checkpoint's path if `EarlyStopping` goes by a score that only `on_train_epoch_end` logs.

**Left.** The script's own `on_train_epoch_end` is still skipped there, since it may count on having seen a batch. `test_a_restart_keeps_an_epochs_hook` is expected to fail.
