# A restart and a repair applied a gradient that the script never computes

**How it showed.** An independent tester gave a Lightning job a callback that masks gradients in `on_after_backward`. The first step after a restart, and a repaired step, were applied without the mask. A proof that began at the restart made that `clean`.
A loss that depends on a counter of the loop went wrong in the same way after a restart, in any DDP job.

**Cause.** Reruns muted all of Lightning's callbacks. And a DDP job's first step after a restart was replaced by a second run, which nothing compared with the first.

**Fix.** A rerun calls each callback's `on_before_backward` and `on_after_backward`, as it does the module's own. After a restart the first run stands if the second has other values in its claim.
A job whose first samples show that its reruns stray records its buckets, so that the first run after a restart has the right order of sums.

**Test.** `test_a_repair_and_a_restart_have_what_a_callback_does_to_the_gradient` in `tests/frameworks/test_lightning.py`, and `test_a_restart_does_not_train_on_a_rerun_that_is_another_step` in `tests/torch/test_no_trace.py`.

**Cost.** Those two hooks also run in samples, where they see another rank's batch. The first run's gradients are held during the second. If reruns begin to stray only later, a restart's first step may round its sums differently from an unbroken job's.
