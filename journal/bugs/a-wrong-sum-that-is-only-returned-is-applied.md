# A wrong sum that the gradient only returned was seen, and applied

**How it showed.** The marked function summed a count over ranks and returned it, and the loop divided a gradient by that. A chip spoilt the sum. The alarm went off, the job went on with other weights, and its checkpoints were recommended.

**Cause.** A second try left the same gradients, which counted as proof that no harm was done. So the job went on from the first run, and with what that had returned.

**Fix.** A run with a wrong collective is never kept. If the second try shows no harm, the step is run again, and the job gets that run's results.

**Test.** `test_a_wrong_sum_that_the_gradient_only_returns_is_made_again` in `tests/torch/test_differences.py`.

**Cost.** One more run of such a step. One that cannot be redone, such as DDP's first, now stops the job.
