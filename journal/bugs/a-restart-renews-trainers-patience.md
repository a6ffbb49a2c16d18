# A restart renewed `Trainer`'s patience

**Found by** an independent review of recovery.

**How it showed.** A job with `EarlyStoppingCallback(3)` was killed with two evaluations used up. It stopped at step 35, and the unbroken job at 25.

**Cause.** `Trainer` saves that count, but by default does not load it.

**Fix.** A restart that must end as an unbroken job does loads it. Its step log says so, and a verifier does as each start did. A script that names its checkpoint, and a report-only job, still get a new count.

**Test.** `test_a_restart_does_not_renew_trainers_patience`.

**Cost.** None.

**Left.** The script's own callbacks still need `restore_callback_states_from_checkpoint`. Only rank 0's state is saved, so it may not fit the others. A restart from a save that came just before its epoch's evaluation still skips that one, as `Trainer` does.
