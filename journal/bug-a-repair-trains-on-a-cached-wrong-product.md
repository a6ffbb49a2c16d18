# A repair trained on the wrong product that a cache had kept

**How it showed.** An independent tester had the marked function keep a teacher's output in a library's mapping. That product failed its checksum, and the chip was named. The repairing run found the wrong value in the cache, and the job went on with wrong weights.

**Cause.** Outside a sample the audit has no picture of such state from before the first run. It looked only for what the repairing run changed.

**Fix.** A step is not repaired if its new run has fewer products in the forward pass, unless that run has made every wrong call again. The job stops, or is tainted.

**Since.** A running maximum, or any such state that only the wrong run writes, kept the wrong value though every call was made again.
So a job with `on_error="repair"` now takes a picture of such state before every step, as for a sample, and stops instead of repairing if the wrong run has changed it.

**Test.** `test_a_repair_does_not_train_on_the_wrong_product_that_a_cache_kept` and `test_nor_on_one_that_a_running_maximum_kept` in `tests/torch/test_no_trace.py`.

**Cost.** One more tally for each repair. A job that leaves out a product in reruns, as for its log, is no longer redone after a fault for which witnesses gave no result.
Nor is one that keeps a count in a library's object and skips it while `audit.replaying`. With `repair`, each step walks all that the function reaches, and copies up to 64 MiB of it.
