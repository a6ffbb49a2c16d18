# A run that took weights forgot when one host had trained them

**How it showed.** The weights came from a start on one host, which the service ignores in a run that has had several. The new run listed that start's chips under its own time.
So a chip that was named and repaired in between would cast no doubt on it.

**Found by** an independent review, from the code. The test shows the launch's time, and not the whole story.

**Cause.** A job that resumes sends such a start as [an earlier launch](a-one-host-chip-casts-no-doubt.md). `weights.inherit` dropped it.

**Fix.** A job at step 0 has no earlier attempt for that launch, so its own launch takes the older time.

**Test.** `test_a_run_that_takes_only_its_weights_counts_from_that_start` in `tests/torch/test_named_chips.py`.

**Cost.** If one of such a job's own chips was repaired between the two starts, it is doubtful without need.
