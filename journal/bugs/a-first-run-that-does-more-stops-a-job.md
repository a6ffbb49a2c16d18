# A first run that did one more backward pass through a second network stopped a healthy job

**How it showed.** At `replay_share=1`, a job that cached a calibration stopped in its first step, with every host a suspect.

**Found by** an independent tester who attacked [the fix that caused it](an-error-in-a-second-network-is-excused.md).

**Cause.** What is added to a second network's gradients was compared as a whole, though a first run may do more than a rerun.

**Fix.** Two runs differ only if each has a summand that the other lacks.

**Test.** `test_a_first_run_may_do_one_more_backward_pass_through_a_second_network` in `tests/torch/test_restarts.py`.

**Cost.** None.
