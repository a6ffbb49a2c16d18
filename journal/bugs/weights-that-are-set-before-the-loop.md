# Weights that were set between `Audit(...)` and the loop made suspects, or undid training

**How it showed.** Loading pretrained weights there tainted checkpoint 0 and made healthy hosts suspects. Setting one layer there at each start lost its training at a restart. Found by an independent review of PyTorch loops.

**Cause.** The first fingerprints were taken in the constructor, and a restart was refused only if most tensors had changed.

**Fix.** `steps` compares the state as it begins. A first start takes the new one, and a restart refuses any change.

**Test.** `tests/torch/test_loops_that_restart.py`.

**Cost.** None.
