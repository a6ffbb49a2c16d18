# An empty NumPy array tainted a Lightning checkpoint

**How it showed.** A hook saved `numpy.array([])`, and the first save warned that it would be tainted.

**Found by** an independent tester who attacked the last fixes.

**Cause.** Pickle writes empty bytes as a call of `bytes`, which the reader did not allow.

**Fix.** The reader allows that call, but without arguments, since `bytes(n)` could take all memory.

**Test.** `test_an_empty_array_taints_nothing` in `tests/frameworks/test_lightning.py`, and `test_a_pickle_may_make_empty_bytes_but_not_choose_a_size` in `tests/torch/test_pickles.py`.

**Cost.** None.
