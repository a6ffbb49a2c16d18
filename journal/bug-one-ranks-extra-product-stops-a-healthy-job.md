# A product that only one rank computes stops a healthy job

**This bug is open.**

**How it showed.** Rank 0 multiplies two matrices for its log, inside the marked function and after the backward pass. In a sampled step the job stops, with that chip as a suspect. Nobody is named, and no bit changes.

**Cause.** The product is in that rank's claim and not in its witness's. The trace does not take it for the script's doing.

**Not tried.** A wider excuse for the script risks applying a fault. Log outside the marked function.

**Test.** `test_one_rank_may_compute_a_product_for_its_log_in_a_sampled_step` in `tests/torch/test_no_trace.py`, a strict expected failure.
