# A repair trained on the wrong product that a cache had kept

**This bug is open in part.**

**How it showed.** An independent tester had the marked function keep a teacher's output in a library's mapping. That product failed its checksum, and the chip was named. The repairing run found the wrong value in the cache, and the job went on with wrong weights.

**Cause.** Outside a sample the audit has no picture of such state from before the first run. It looked only for what the repairing run changed.

**Fix.** A step is not repaired if its new run has fewer products in the forward pass, unless that run has made every wrong call again. The job stops, or is tainted.

**Open.** A running maximum, or any such state that only the wrong run writes, keeps the wrong value though every call is made again. The repairing run's writes were considered as a sign, but it need make none.
A picture before every step of a job that may repair was tried: `Gradient.add` takes its `Reach` as for a sample, and `GradientAudit.check` calls `hides_writes` before it repairs. The test below then passes, and so did 13 other tests of repairs.
It is not in yet, since the drills and most frameworks' repairs have not been run with it. It costs a walk of all that the function reaches in each step, and would also refuse to repair a job that skips a count while `audit.replaying`, or whose objects another thread writes.

**Test.** `test_a_repair_does_not_train_on_the_wrong_product_that_a_cache_kept` in `tests/torch/test_no_trace.py`. `test_nor_on_one_that_a_running_maximum_kept` is a strict expected failure.

**Cost.** One more tally for each repair. A job that leaves out a product in reruns, as for its log, is no longer redone after a fault for which witnesses gave no result.
