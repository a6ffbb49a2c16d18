# A restart drew the random numbers of the script's set-up twice

**How it showed.** An independent tester of the clients made a `DataLoader`'s iterator between `Audit(...)` and `audit.steps`, in a job with dropout. A restart had other weights than an unbroken run, and a proof from a `clean` copy withdrew healthy checkpoints.

**Cause.** A checkpoint's random state follows the script's set-up, but was loaded before it.

**Fix.** `steps` sets the loaded random state again, for a restart and for a proof. [Lightning had the same mistake](lightning-restart-loses-numpy-state.md). `Trainer` restores its own at its first step.

**Test.** `test_what_a_script_draws_before_its_loop_changes_no_restart` in `tests/torch/test_restarts.py`.

**Cost.** A script cannot reseed a restart between the two calls. And one that restarts only between epochs, with an iterator from before the loop in place of the next epoch's, had the same bits by luck. It must now make that iterator in the loop. The audit cannot tell that draw from one of the set-up.
