# A product that only one rank computes stopped a healthy job

**How it showed.** Rank 0 multiplied two matrices for its log, inside the marked function. In a sampled step the job stopped, with that chip as a suspect.

**Cause.** The product was in that rank's claim and not in its witness's.

**Fix.** Two claims agree if one has all of the other's products, in order and with the same bits, and both have the very same gradients, summands and messages. So nothing that both chips computed may differ, and nothing is blamed on the script. The extra product still has its checksum. A case leaves out a witness whose claim has such a product, since the judge compares digests.

**Test.** `test_one_rank_may_compute_a_product_for_its_log_in_a_sampled_step` and `test_such_a_product_costs_no_sample_and_hides_no_fault` in `tests/torch/test_no_trace.py`.

**Cost.** None.
