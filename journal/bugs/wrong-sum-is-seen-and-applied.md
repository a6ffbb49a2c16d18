# A wrong sum was seen and applied

**How it showed.** Under tensor parallelism with two replicas, a chip always got a low bit of its sums wrong. Every sample differed, and the job went on.

**Cause.** A second try with the same gradients counted as proof of a false alarm, no case was opened before a sample had passed, and a chip's own runs outvoted its only witness.

**Fix.** The inquest ends with one rule: a difference that a witness keeps to, and that nothing has explained, makes suspects and stops the step (`_suspect_what_lasts`).

**Test.** `test_a_wrong_sum_that_a_sample_sees_stops_the_job_and_withdraws_what_it_spoilt` in `tests/torch/test_differences.py`.

**Cost.** None for a healthy job.
