# `last.ckpt` kept the weights that a run had given up

**Found by** an independent review of the frameworks.

**How it showed.** A Lightning run began again after a fault. It saved to `last-v1.ckpt`, and `last.ckpt` still had the wrong weights.

**Cause.** Lightning takes a new name unless the loaded checkpoint says that the old one is its own.

**Fix.** A last checkpoint of the same run counts as the job's own, be it whole, a link or weights alone. It is moved aside first if it may be needed. Another run's keeps its name, and so does that of an earlier `fit` in the same process.

**Tests.** `test_training_that_was_given_up_leaves_nothing_under_the_name_of_the_last`, `test_another_runs_last_checkpoint_keeps_its_name`.

**Cost.** One more collective in each such save. The old file stays until the job's first save.
