# Two kinds of right sum look wrong, and stop a healthy job

**This bug is open in part.** It costs a stop, and names nobody. The first case [was mended later](../the-plan-of-a-sum.md).

**How it showed.** A stand-in for a library that changes its order of addition was stopped in step 1. So was a script that divided a sum's result before it called `wait`.

**Cause.** In the first, a sum and its [twin](small-error-in-a-sum-is-never-seen.md) round differently. In the second, the result is read when the script waits, and is no longer the sum.

**Why neither is mended.** The first leaves the same records as a chip that gets low bits of a sum wrong from the start: twins that differ within the bound on rounding. Only the user can tell them apart, so the error in step 1 names `screen="light"`.
For the second, a tensor's version could show the script's write. But all views of a buffer share one, so a job that fills one bucket while another is on its way would have every wrong sum excused. And a write through `.data` leaves it alone.

**Test.** `test_nor_does_one_whose_result_is_written_before_its_wait` in `tests/torch/test_differences.py` is a strict expected failure.
