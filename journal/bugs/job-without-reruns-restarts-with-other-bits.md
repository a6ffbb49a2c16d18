# A DDP job whose steps cannot be run again restarted with other bits

**How it showed.** Its marked function changed state that no replay puts back. On three ranks, its first step after a restart differed from the unbroken job's.

**Cause.** DDP's first step has other buckets. The audit mends that by running the step twice, or by a recorded order of the buckets. It recorded the order only for a job that gave it no function.

**Fix.** It also records the order if one of a start's first two steps could not be run again, and every restart uses an order that is there.

**Test.** `test_a_job_whose_steps_cannot_be_run_again_restarts_with_the_same_bits` in `tests/torch/test_no_trace.py`.

**Cost.** One more message at each restart.
