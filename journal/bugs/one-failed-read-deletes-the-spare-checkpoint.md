# One failed read let retention delete the spare checkpoint

**How it showed.** A test failed each request of a pruning on an object store in turn. One of them cost the second newest checkpoint, which is kept in case the pinned one is lost.

**Cause.** `looks_whole` took a manifest that could not be read for a broken one. A restart without the service could likewise pass over the newest checkpoint.

**Fix.** It raises the read's error, and retention then keeps everything.

**Test.** `test_no_failed_read_makes_retention_delete_what_the_run_needs` in `tests/folders/test_failed_reads.py`.

**Cost.** Pruning waits for the next save.
