# A `clean` copy held scores that nothing had proved (partly open)

**How it showed.** A chip got a validation loss wrong. Lightning's checkpoint became `clean` with that score, which decides what is kept as the best model after a restart.

**Cause.** A proof left out the state of `ModelCheckpoint`, whose paths and rankings depend on restarts.

**Fix.** Each score in the copy must be one that the verifier has got too, or has loaded from the `clean` copy that it began at.

**Open.** That copy may have been saved before its step was scored, as when a job has two such callbacks, and Lightning does not score it again. The fix was first tried without an exception, and withdrew the checkpoints of healthy jobs. So one score in each ranking is taken as given, unless its checkpoint's manifest shows that it is of another step of the proof. Rankings that go by the clock are not compared. No weight depends on any of these.

**Test.** `test_a_proof_compares_the_scores_of_the_best_checkpoints` in `tests/frameworks/test_lightning.py`, and the expected failure after it.

**Cost.** A job whose monitored metric does not repeat bit for bit cannot be proved, and trying withdraws its checkpoints. An epoch's mean does not repeat if the proof begins within that epoch.
