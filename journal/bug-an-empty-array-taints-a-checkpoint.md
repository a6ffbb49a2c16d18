# An empty NumPy array taints a Lightning checkpoint

**How it showed.** A hook saved `numpy.array([])`, and the first save warned that it would be tainted.

**Found by** an independent tester who attacked the last fixes.

**Cause.** Pickle writes empty bytes as a call of `bytes`, which the reader does not allow.

**Fix.** None yet. Left to try: allow that call without arguments.

**Test.** `test_an_empty_array_taints_nothing` in `tests/frameworks/test_lightning.py`, which is expected to fail.

**Cost.** None.
