# A stopped job's corrupt rescue checkpoint was recommended

**How it showed.** A sample found a chip's wrong sums and stopped the job, but nothing was withdrawn.

**Cause.** Each path of the inquest had to say that a sample had begun it, and four did not.

**Fix.** The inquest knows what began it, and `CallInquest.close` withdraws for all its cases and suspects.

**Test.** `test_a_wrong_sum_that_a_sample_sees_stops_the_job_and_withdraws_what_it_spoilt` in `tests/torch/test_differences.py`.

**Cost.** More steps are lost after a case that names nobody, until `verify` proves them.
