# A retry after running out of memory stopped a healthy job

**How it showed.** Under activation checkpointing, one rank caught an `OutOfMemoryError` and ran its batch in halves. The job stopped, with that chip as a suspect.

**Cause.** The abandoned forward pass's inputs were never read again, which was taken for inputs that had changed.

**Fix.** An input raises no alarm if the backward pass read nothing of its shape. No rerun takes the first run's path, so a step in which any rank made an `OutOfMemoryError` is not run again, and its sample moves to the next. That is decided before anything is compared, so no difference is excused. A replay that runs out of memory is compared with nothing, and its sample does not count. In an inquest it [excuses nothing](inquest-without-memory-excuses-a-fault.md). A mere change of path is no such evidence, since a wrong value can cause one; so a retry after any other error still stops a sampled step.

**Test.** `test_it_may_retry_after_running_out_of_memory` in `tests/torch/test_no_trace.py`. So are `test_it_may_do_so_in_a_sampled_step` and `test_a_sample_that_runs_out_of_memory_neither_passes_nor_fails`.

**Cost.** Such a step has only its alarms, also at `replay_share=1`. A job whose replays always run out of memory tries a sample in every step.
