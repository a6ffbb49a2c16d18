# A thread that drew from `random` tainted a healthy Lightning job

**How it showed.** An independent tester of [the fix for lost random states](lightning-restart-loses-numpy-state.md) ran a thread that sleeps with jitter. Checkpoints were tainted, with healthy suspects, or `verify` withdrew them.

**Cause.** That fix read the generators twice for a save and compared the two. A proof compared Python's and NumPy's too.

**Fix.** They are read once, and that is what must be read back. A proof does not compare those two.

**Test.** `test_draws_that_training_does_not_use_spoil_nothing` in `tests/frameworks/test_lightning.py`.

**Cost.** In a `clean` copy those two states are read back and not proved. No chip computes them, and any state is as good a seed as another.
