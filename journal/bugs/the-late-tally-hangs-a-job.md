# The late tally could hang a job, or stop a healthy one

**Found by** [an independent review](../independent-review-of-the-step-and-the-budget.md).

**How it showed.** With `late_tally=True`, a job in which one rank skipped the optimizer's step had not ended after 140 s. A script that first changed its gradient's inputs in a step with a false alarm was refused, and all of its hosts were suspects.

**Cause.** The tally was taken in the optimizer's hook, which not every rank need reach. And by then the script had run on, so a rerun read other values.

**Fix.** The option is deleted, since [it hid no wait for other ranks](../the-wait-in-a-quiet-step.md). Every rank takes the tally as its gradient ends.

**Test.** `test_a_rank_that_skips_its_update_hangs_nobody` in `tests/torch/test_one_tally.py` holds the path that remains.

**Cost.** A job that had turned it on loses a predicted 2 points on GPUs.
