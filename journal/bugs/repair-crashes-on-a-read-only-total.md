# A repair crashed on a total that was read-only

**How it showed.** `Group.exchange` returned `np.frombuffer` of bytes. At the first repair every worker died of a `ValueError`.

**Found by** an independent review of the exact library.

**Cause.** The repair wrote into the group's buffer, which `job.py` does not ask to be writable. It also read the gradients' bytes in the total's dtype.

**Fix.** It sums into a new array, and converts each gradient to the total's dtype.

**Test.** `tests/exact/test_own_trainers.py::test_a_repair_leaves_the_groups_buffer_alone`

**Cost.** One more copy of the total in a repair.
