# Weights from a wrong sum stayed unmarked if the job was killed

**Found by** an independent review of [the early tally](../the-wait-in-a-quiet-step.md).

**How it showed.** Rank 0 of 16 saved its weights after a step with a wrong sum, and the job was killed before the next. `exports` showed no doubt.

**Cause.** The note was written as `screened`, to be tainted at the next tally.

**Fix.** The note waits until the tally's thread has that step's sums, and is tainted from the start if they fail.

**Test.** `test_exported_weights_are_tainted_just_if_their_sum_was_wrong`, in `tests/torch/test_early_tally.py`.

**Cost.** An export may wait for the slowest rank's gradient and one round. One from a step with unclear checksums is tainted, even if they then prove to be rounding.

**Since.** The early tally was [taken out](../the-wait-in-a-quiet-step.md#why-it-was-taken-out), with this fix and its test. It was never released.
