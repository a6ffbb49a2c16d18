# The stated odds did not hold for a chip that errs only in the backward pass

**How it showed.** It was a documented limit, which an independent review listed as a broken promise. With activation checkpointing the floor was checksums in 67% of the steps, and the stated 99% was 96% for such a chip.

**Cause.** The odds gave credit for recomputed products, as if errors were spread over all products.

**Fix.** The odds and the floor give no such credit, so the floor is 80% for every job. For errors at random times, the manual gives the odds of a Poisson process with a mean of four, in which one error is caught and another follows. Those were worked out, and not measured.

**Test.** `test_recomputation_does_not_lower_the_floor_since_a_chip_may_err_only_in_the_backward_pass`, in `tests/torch/test_budget.py`.

**Cost.** A job with activation checkpointing that is at its floor pays a fifth more for checksums.
