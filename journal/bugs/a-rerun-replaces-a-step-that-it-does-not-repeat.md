# A restart and a repair applied a gradient that the script never computes

**How it showed.** An independent tester gave a Lightning job a callback that masks gradients in `on_after_backward`. The first step after a restart, and a repaired step, were applied without the mask. A proof that began at the restart made that `clean`.
A loss that depends on a counter of the loop went wrong in the same way after a restart, in any DDP job.

**Cause.** Reruns muted all of Lightning's callbacks. And a DDP job's first step after a restart was replaced by a second run, which nothing compared with the first.

**Fix.** After a restart the first run stands if the second has other values in its claim. A job with a callback that has `on_before_backward` or `on_after_backward` never trains on a rerun.
The first fix ran those hooks in reruns instead, which [changed healthy jobs](a-sample-runs-lightning-callbacks.md). It also [changed a restart's bits](a-restart-keeps-a-run-with-other-buckets.md) and [dropped an alarm](an-alarm-in-a-restarts-second-run-is-dropped.md).

**Test.** `test_no_step_is_applied_without_what_a_callback_does_to_the_gradient` in `tests/frameworks/test_lightning.py`, and `test_a_restart_does_not_train_on_a_rerun_that_is_another_step` in `tests/torch/test_no_trace.py`.

**Cost.** Such a job cannot be repaired. The first run's gradients are held during the second.
