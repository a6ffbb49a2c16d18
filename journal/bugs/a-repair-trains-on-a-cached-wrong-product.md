# A repair trained on the wrong product that a cache had kept

**This bug is open in part.**

**How it showed.** An independent tester had the marked function keep a teacher's output in a library's mapping. That product failed its checksum, and the chip was named. The repairing run found the wrong value in the cache, and the job went on with wrong weights.

**Cause.** Outside a sample the audit has no picture of such state from before the first run. It looked only for what the repairing run changed.

**Fix.** A step is not repaired if its new run has fewer products in the forward pass, unless that run has made every wrong call again. The job stops, or is tainted.

**Since.** A running maximum, or any such state that only the wrong run writes, kept the wrong value though every call was made again.
So a job with `on_error="repair"` now takes a picture of such state before every step, as for a sample, and stops instead of repairing if the wrong run has changed it.
Trying that showed the same bug under the default `stop`, in a step that is redone for a damaged message. So the pictures also begin once a sample has seen the job write such state.

**Open.** Until then, state that only a wrong run writes goes unseen in such a step. A picture took 27 ms for a Llama of 2 layers and about 50 ms for one of 32, which is too much for every step of every job.
To redo no step without a picture would stop every job at its first damaged message. `test_also_if_no_earlier_step_wrote_that_maximum` is a strict expected failure.

**Test.** `test_a_repair_does_not_train_on_the_wrong_product_that_a_cache_kept`, `test_nor_on_one_that_a_running_maximum_kept` and `test_nor_does_a_step_that_is_redone_for_a_damaged_message` in `tests/torch/test_no_trace.py`.

**Cost.** One more tally for each repair. A job that leaves out a product in reruns, as for its log, is no longer redone after a fault for which witnesses gave no result.
Nor is one that keeps a count in a library's object and skips it while `audit.replaying`. Each picture walks all that the function reaches, and copies up to 64 MiB of it.

**Closed.** A step without a picture from before it is no longer redone. See [Run a script again only if that can be undone](../reruns-only-if-undoable.md).
