# A coarse clock misleads a DDP job's restart

**How it showed.** With a preloaded library that gives the clock ticks of 4 ms, in two ways. A job without reruns that ended after one step restarts with other roundings.
And `test_a_job_that_makes_a_dry_run_first_restarts_bit_for_bit` hangs, in both of two runs.

**Found by** an independent review of the known bugs, as a lead. We met the hang while testing a fix for the first.

**Cause.** Until its second step, DDP shows whether it has trained, and in what order, only by the time that it notes for each gradient. Equal times hide the order.
Times of zero hide a whole dry run, and on only some ranks. One rank then warms DDP up, which is a collective, while the others go on.

**Fix.** None. We tried a hook on each weight that numbers the first step's gradients, on coarse clocks only. That mended the roundings, and 229 tests of restarts and reruns passed on such a clock.
We left it out: it does not mend the hang, reruns walk into the hooks' state, and no framework was run with it. It would also act wherever a fine clock only calls itself coarse.
To have the ranks agree on the dry run would add a collective to every DDP restart, and miss one that all ranks make within a tick. That was not tried.

**Test.** Two expected failures in `tests/torch/test_unlike_processes.py`: `test_so_does_one_without_reruns_that_had_only_one_step` and `test_a_dry_run_within_one_tick_hangs_no_restart`.

**Cost.** None.

**Closed** by [the rule for restarts](../restarts-are-unbroken-or-the-frameworks.md): DDP is asked to rebuild its buckets, so no clock is read for their order. The first test is now `test_a_restart_after_one_step_without_reruns_keeps_its_bits`.
