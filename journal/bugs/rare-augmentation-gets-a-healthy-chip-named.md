# A rare augmentation got a healthy chip named

**How it showed.** An augmentation with a generator of its own altered one batch in 200. At the second such sample, the chip was named.

**Cause.** A second odd sample counted as proof, though nothing showed that the replays had the first run's inputs.

**Fix.** A claim convicts only if it first differs in a call whose operands had the same fingerprints (`StepClaim.is_refuted_by`). Anything else makes a suspect, which then runs its operators twice, so that its next fault is a captured call. That is left out if a traced run has other bits, as for `prod`.

**Test.** `test_a_second_odd_sample_names_nobody` and `test_a_one_off_outside_products_is_not_applied_if_sampled_and_the_next_is_named` in `tests/torch/test_differences.py`.

**Cost.** Recomputed products and attention hash their operands. For 20,000 steps a suspect does twice the work, under a dispatch mode, and the job waits for it.
