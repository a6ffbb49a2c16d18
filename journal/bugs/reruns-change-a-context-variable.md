# Reruns changed a context variable, and so the job

**How it showed.** A marked function counted its calls in a `ContextVar`, which the loop read. The audited job ended with other bits, and nothing was said.

**Found by** a check of the documented limits.

**Cause.** The audit followed a variable to its value, and put that object back, but not which object the variable held.

**Fix.** It now sets the variable back too.

**Test.** `tests/torch/test_context_variables.py`.

**Cost.** None.

**No fix** for the rest of that limit. A child process's work and a line of a log cannot be taken back. A `functools.cache` cannot forget one entry, and a pure function gives the same results with more of them. The globals of Python, PyTorch and the frameworks change in every healthy run, as their caches and counters do, so to refuse a change would refuse all jobs. To put them back would break the native state that goes with them.
