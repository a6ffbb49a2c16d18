# Settling an old case brought back abandoned training

**How it showed.** A run was started again from scratch with a case left open. After `--settle`, `resume` gave step 29 of the earlier training in place of step 100.

**Found by** an independent review of the exact library.

**Cause.** The attempt that reruns a disputed step wrote `launches/newest`, as a start that went back does.

**Fix.** Such an attempt notes no newest launch.

**Test.** `tests/exact/test_reopening.py::test_settling_a_case_is_no_start_of_training`

**Cost.** None.
