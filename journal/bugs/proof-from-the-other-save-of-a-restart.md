# A proof from the other save of a restart's step withdrew a healthy Lightning run

**How it showed.** A job with `ReduceLROnPlateau` saved one step twice, before and after its score was known, and was restarted from the later save. The earlier one was proved. The next proof began at that copy, lost a step of the scheduler, and withdrew all that followed. The other way round did so too.

**Found by** an independent tester who attacked the fix that [lets a proof begin at such a restart](lightning-restart-loses-a-plateau-step.md).

**Cause.** The verifier knew only that an attempt had begun at that step, and not which save it had loaded.

**Fix.** A restart that lacks the score leaves a note in the run's folder, in `inexact-starts/`. A proof goes on only if it and the run both lack the score, or neither does. Otherwise it is refused, and withdraws nothing.

**Test.** `test_a_proof_from_the_other_save_of_a_plateaus_step_withdraws_nothing` in `tests/frameworks/test_lightning.py`.

**Cost.** An empty file for each such restart. For one that left no note, see [a later bug](an-older-lightning-restart-cannot-be-proved.md).
