# A wait for any earlier message costs a step that changes its batch its reruns

**How it showed.** The marked function waited for a count of tokens, and clamped its batch in place. It had no sample, and a fault stopped the job instead of being repaired.

**Found by** an independent tester who attacked the fix for [a batch that had not arrived](a-rerun-gets-a-batch-that-had-not-arrived.md), which caused it.

**Cause.** The audit does not ask whether the message or the function changed the batch.

**Fix.** None, and none was tried. The audit knows no buffers of a handle that was made between steps. Comparing the batch just after each such wait might tell the two apart. The earlier fix stays, since its bug gave wrong weights and suspected a healthy chip.

**Test.** `test_a_wait_for_something_else_than_the_batch_costs_no_repair` in `tests/torch/test_no_trace.py`, which is expected to fail.

**Cost.** None.
