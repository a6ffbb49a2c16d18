# A change of weights before the gradient was counted to the step before

**How it showed.** A loop pruned as each epoch began. Every verifier dissented there, and a rescue of the step before held the change, so a restart made it twice. Found by an independent review of PyTorch loops.

**Cause.** A step is committed as the next gradient begins, but at once if a checkpoint is due. A verifier writes none, so it committed later than the run.

**Fix.** A verifier commits at once wherever the log has a checkpoint. The loop holds the state between steps, and writes no rescue if it changed before the commit.

**Test.** `tests/torch/test_loops_that_restart.py`.

**Cost.** One more pass over the list of tensors in each step; the commit reuses its fingerprints. Such a step has no rescue. Always committing at once was rejected: it waits for the device earlier, and older logs would not match.
