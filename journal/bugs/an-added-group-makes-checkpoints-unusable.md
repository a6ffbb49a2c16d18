# A group that was added for weights outside the model made every later checkpoint unusable

**How it showed.** A job added a second head from `extra` to its optimizer. Its checkpoints were proved and recommended, and no job could load them. Found by an independent review of PyTorch loops.

**Cause.** A restart could add groups only of the model's weights.

**Fix.** A checkpoint says where in `extra` such weights are. A job that adds any other is refused after that step, before a checkpoint has them.

**Test.** `tests/torch/test_loops_that_restart.py`.

**Cost.** A checkpoint's layout has one more key. Such checkpoints of an earlier release still load only if the script adds the group before `Audit`.
