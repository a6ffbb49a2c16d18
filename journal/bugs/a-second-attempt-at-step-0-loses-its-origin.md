# A second attempt from step 0 lost the origin of its weights

**How it showed.** A run had another's weights. It wrote checkpoint 0 again, or was restarted from there. When the other run's steps were refuted, `resume` still recommended its checkpoints.

**Found by** an independent tester of the core.

**Cause.** Such an origin counts from step 1 of the first attempt, and the second does not descend from that.

**Fix.** Each attempt that begins at step 0 takes over the origins of the one before it.

**Test.** `test_a_second_attempt_from_step_0_keeps_the_origin_of_its_weights` in `tests/torch/test_named_chips.py`.

**Cost.** One more origin in the ledger and the folder for each such attempt.
