# The wrong result of a sum was blamed on the script

**How it showed.** A chip spoilt each all-reduce's result after it had arrived. The log blamed the script, and the steps were recommended.

**Cause.** A trace that found no wrong call counted as proof against the script.

**Fix.** The script is blamed only if it makes another call, or if more replicas differ than one chip could reach, in a start's first sample or after a sum over replicas.

**Test.** `test_a_wrong_sum_that_a_sample_sees_stops_the_job_and_withdraws_what_it_spoilt` in `tests/torch/test_differences.py`.

**Cost.** With two replicas, a job that reads a tensor which depends on the rank is refused until it passes that as an argument.
