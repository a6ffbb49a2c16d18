# A restart's pass of zeros ran hooks on a weight's accumulator

**How it showed.** A DDP job added noise to a gradient in such a hook. After a restart it had other bits.

**Found by** an independent tester who attacked [the fix that caused it](bug-a-restart-keeps-a-run-with-other-buckets.md).

**Cause.** Every DDP restart now makes a backward pass of zeros, to get its earlier buckets. That silences only the hooks on the weights themselves.

**Fix.** The generators are put back afterwards.

**Still open.** A hook's own state is not (`test_and_the_state_of_a_hook_on_a_weights_accumulator`). PyTorch cannot list or silence a node's hooks, and DDP's own is among them. We kept the pass, since the old bug gave other bits to commoner jobs. Left to try: load `extra` again after it.

**Test.** `test_a_restart_has_the_jobs_generators_and_modes` in `tests/torch/test_restarts.py`.

**Cost.** None.
