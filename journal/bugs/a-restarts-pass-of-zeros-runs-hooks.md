# A restart's pass of zeros ran hooks on a weight's accumulator

**How it showed.** A DDP job added noise to a gradient in such a hook. After a restart it had other bits.

**Found by** an independent tester who attacked [the fix that caused it](a-restart-keeps-a-run-with-other-buckets.md).

**Cause.** Every DDP restart now makes a backward pass of zeros, to get its earlier buckets. That silences only the hooks on the weights themselves.

**Fix.** The first put back the generators, but not a hook's own state. Now the hooks on the accumulators are silenced too.
A node does not list its hooks, but the handle of a new one leads to the table of all that are in Python. DDP's own is in C++, and still runs.
To load `extra` again after the pass was tried first, and passed the test. But it could load a data loader in the middle of an epoch.

**Test.** `test_a_restart_has_the_jobs_generators_and_modes`, `test_a_restart_has_the_state_of_a_hook_on_a_weights_accumulator` and `test_a_restart_has_the_state_of_a_hook_that_runs_after_the_accumulator` in `tests/torch/test_restarts.py`.

**Cost.** After a restart, each accumulator keeps two empty tables of hooks.
