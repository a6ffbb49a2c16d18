# A moment that changed just before its call left a wrong weight in the rescue checkpoint

**How it showed.** `RotAmongExperts` flipped a bit of Adam's first moment as `addcdiv_` was about to run. The job stopped a step later, and the checkpoint on offer led to other weights.
The case's flip had not met that moment before.

**Found by** the work towards 0.4.0, in c442906a. 25607662 has it too.

**Cause.** A call's inputs were rechecked only before it, except in a sampled update. Both runs then read the changed moment, and agreed.
The next tally found the change, took it for one that nothing had read, put the moment back from its spare copy, and wrote a rescue.

**Fix.** State that a call only reads, and that has a spare copy, is rechecked after the call as well. Without a spare it is never put back, so there is no rescue.
A gradient that changes in that same moment is still seen only in a sampled update.

**Test.** `test_an_update_that_read_a_moment_which_rotted_after_its_recheck_is_not_rescued` in `tests/torch/test_what_an_update_reads.py`, which fails at 25607662.

**Cost.** Unfused Adam reads each moment once more, in a job small enough for spare copies. A fused one writes all of its state, and pays nothing.
