# A wrong sum that crashed one rank's script was not recorded

**Found by** an independent review of [the early tally](../the-wait-in-a-quiet-step.md).

**How it showed.** One of 16 ranks got a NaN from an all-reduce, and its clipping raised. The job died with no case and no suspect, and `status` said healthy.

**Cause.** After an early tally a wrong sum reaches the script. The other ranks had gone on to the next gradient, so the tally that would have shown it was never taken.

**Fix.** The tally's thread takes it at once, whatever the scripts do. A rank that leaves and knows the step to be wrong sends a case, which two neighbours pass on.

**Test.** `test_a_wrong_sum_that_fails_one_ranks_script_still_makes_suspects`, in `tests/torch/test_early_tally.py`.

**Cost.** With no inquest, all chips are suspects, and not only the group's.

**Since.** The early tally was [taken out](../the-wait-in-a-quiet-step.md#why-it-was-taken-out), with this fix and its test. It was never released.
