# A collective that failed, or a group that was destroyed, stopped a healthy job

**How it showed.** A script caught the error of a reduce-scatter, and made an all-reduce instead. It was stopped, with all as suspects. Another made a sum in a group of its own and destroyed that, and the audit crashed.

**Cause.** What a collective sends was entered before its launch, and stayed there though nothing was sent. And each group that had a sum is looked up again for a known one.

**Fix.** A launch that raises an error is taken back, so the step's other collectives are still checked. A group that is gone gets no known sum.

**Test.** `test_nor_does_one_that_is_made_in_an_unusual_way` and `test_a_small_error_in_a_sum_of_the_update_stops_the_job` in `tests/torch/test_differences.py`.

**Cost.** None.
