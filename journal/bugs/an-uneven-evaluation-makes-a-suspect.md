# An evaluation stopped a healthy FSDP2 job

**How it showed.** A total of `loss * len(rows)` in `extra` made the rank with one more row the lone suspect. An evaluation before `Audit(...)` got the job refused. Found by an independent review of PyTorch loops.

**Cause.** Every number that reached a tensor of `extra` was compared between hosts. And a forward pass without a backward leaves the root's weights gathered, so the audit took those for the model's.

**Fix.** Only tensors of `extra` that are declared shared, or have a weight's shape as an average does, count. `Audit` reshards the model first. An optimizer that was made of the gathered weights never trains them, and is refused: resharding alone freed their memory, and crashed the audit.

**Test.** `tests/torch/test_loops_that_restart.py`.

**Cost.** A wrong number in any other tensor of `extra` is left to `verify`.
