# A framework's job on one misreading host marked every checkpoint as damaged

**How it showed.** `Trainer` restarted on one host whose storage client flipped a bit. All three intact checkpoints were marked, and a healthy host was then refused.

**Found by** an independent review of the fix for a loop's bad reader.

**Cause.** A framework had its own copy of the loop that falls back, without the rule for a job on one host.

**Fix.** Both use `checkpoint/fallback.py`. One host's mark stands only if it reads the next checkpoint well.

**Test.** `test_a_frameworks_one_host_that_misreads_all_files_marks_none_as_damaged` in tests/torch/test_bad_readers.py.

**Cost.** A job on one host no longer falls back past two damaged checkpoints by itself.
