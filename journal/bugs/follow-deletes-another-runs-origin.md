# `verify --follow` deleted the clean copy that another run began from

**How it showed.** A new run began from a clean copy, as the documents advise. Three proofs later the first run's follower deleted it. A framework's run needs it for its first proof, and for a restart before its first checkpoint.

**Found by** an independent tester.

**Cause.** Nothing in the first run's folder said that the copy was in use.

**Fix.** A job that begins from another run's copy leaves its name in that run's `begun-from/`, and pruning spares those.

**Test.** `TestPruningSparesTheCopyThatAnotherRunBeganFrom` in `internal/proof`, and `test_a_new_run_keeps_the_clean_copy_that_it_begins_from` in `tests/exact/test_restarts.py`.

**Cost.** The copy stays until a person deletes that file, which holds the new run's folder. A job that may not write there can only warn: copy the checkpoint's whole run first, or follow with `--keep 0`.
