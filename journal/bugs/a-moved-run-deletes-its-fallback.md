# A moved run deleted its fallback, or a framework its better checkpoint

**How it showed.** A PyTorch run was moved after step 6, and passed its last sample at step 7. Once later steps were certified it deleted step 6, so a failed sample would have left only step 0. Separately, `needs` told a framework that it may delete a former run's `screened` checkpoint for a `sampled` one.

**Found by** an independent review of retention, as leads. We reproduced the first with a real job, and the second only by asking `needs`.

**Cause.** The service pins the newest of each grade and the fallback, but only among one run's checkpoints, and a moved folder is a new run. `prune` made up for the grades and not for the fallback. `needs`, which frameworks ask, made up for neither.

**Fix.** A former run's checkpoints from before the last passed sample stay while the newest certified one is after that sample. A framework also keeps those with a better grade than its job's. It asks about one checkpoint at a time, so all such stay, and not only the newest.

**Test.** The last two of tests/library/test_retention.py.

**Cost.** What the former run left may stay for longer, and for good if the job's grade stays lower. Their number does not grow.
