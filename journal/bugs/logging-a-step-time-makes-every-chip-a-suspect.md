# Logging a step's time made every chip a suspect

**How it showed.** The marked function took the maximum of the ranks' times now and then, and a sample filed a case against all chips.

**Cause.** A claim had the result of a maximum over replicas, but not its parts.

**Fix.** That result is no longer claimed. If it is wrong and is used, what follows from it differs.

**Test.** `test_it_keeps_its_bits_and_has_no_suspect` in `tests/torch/test_no_trace.py`, for `slowest_rank_logged`.

**Cost.** A sample misses a wrong maximum that no product or gradient of the step depends on. Such a job's step logs have fewer values.
