# `verify` withdrew a restart whose callback evaluates first

**How it showed.** A `Trainer` with persistent workers evaluated in `on_train_begin`. It was killed once, and the restart's checkpoint was pruned. The healthy run was withdrawn.

**Found by** an independent review of the fixes of `verify`.

**Cause.** [A verifier that passes a restart](a-pruned-inexact-restart-cannot-be-proved.md) seeds its workers again, unless it guesses that the restart did so before it loaded the random state. That guess did not cover callbacks.

**Fix.** A step log names the loaders whose workers its job had started before the loop. The guess is left for older logs. To look at the verifier's own loaders instead would fail for a callback that evaluates only at step 0.

**Test.** `test_a_pruned_restart_whose_callback_evaluates_first_is_proved_with_persistent_workers`.

**Cost.** None.
