# A supervised verifier trained a second job

**How it showed.** A command that passed on only the three documented variables trained from step 0 over the run's checkpoints.

**Cause.** The order to verify was in a fourth variable, and `REPLAYAUDIT_RESUME` was empty.

**Fix.** That variable is documented. A verifier also gets `REPLAYAUDIT_RESUME=verify-only`, and a job that has this, or is in a view, but has no order refuses to start.

**Test.** `tests/torch/test_verify_files.py::test_a_verifier_that_has_lost_its_order_does_not_train`

**Cost.** A command that hands `REPLAYAUDIT_RESUME` to its script as an argument hands it that word.
