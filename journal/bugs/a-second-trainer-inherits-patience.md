# A second `Trainer` inherited the first one's patience

**Found by** an independent review of [the fix that caused it](a-restart-renews-trainers-patience.md).

**How it showed.** A script's second phase made a new `Trainer` and a new `EarlyStoppingCallback(3)`, and resumed. It ended at step 25, and without the audit at 35. If the first phase had stopped early, the second trained no step.

**Cause.** A new phase was told from a restart only by `state.global_step`, which is 0 in a new `Trainer`.

**Fix.** A `train` is a new phase if this process has just ended one in that folder. A phase that was loaded past its own end does not count, so a restart within the second phase still keeps its count. `choosing.phase_ends` has both kinds, and so would have renewed that one.

**Test.** `test_a_second_trainer_has_its_own_patience`.

**Cost.** None.
