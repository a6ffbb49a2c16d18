# A small error in a sum was never seen

**How it showed.** Under DDP, a chip that always flipped a low bit of its all-reduces passed every sample. So did an erratic one in a job with one replica.

**Cause.** A sum is checked only against a bound on rounding, and a lone replica's second run was never compared with its first.

**Fix.** Each sample repeats each kind of all-reduce on terms whose exact sum is known, and a lone replica compares a second run. A fault that depends on the sum's size or values still passes.

**Test.** `test_a_small_error_that_repeats_in_a_sum_over_replicas_is_not_applied`, and the last case of `test_a_wrong_sum_that_a_sample_sees_stops_the_job_and_withdraws_what_it_spoilt` in `tests/torch/test_differences.py`.

**Cost.** A small all-reduce in each sample, and one more run in a lone replica's.
