# A retry after running out of memory stopped a healthy job

**How it showed.** Under activation checkpointing, one rank caught an `OutOfMemoryError` and ran its batch in halves. The job stopped, with that chip as a suspect.

**Cause.** The abandoned forward pass's inputs were never read again, which was taken for inputs that had changed.

**Fix.** An input raises no alarm if the backward pass read nothing of its shape. **In a sampled step the job still stops:** no rerun takes the first run's path, so nothing shows that the step was right.

**Test.** `test_it_may_retry_after_running_out_of_memory` in `tests/torch/test_no_trace.py`. The sampled step is `test_it_may_do_so_in_a_sampled_step`, a strict expected failure.

**Cost.** None.
