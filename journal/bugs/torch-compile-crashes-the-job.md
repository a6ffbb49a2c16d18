# `torch.compile` crashed the job

**How it showed.** Compiling DDP, a sharded model, a loop with a graph break, the gradient function or the optimizer crashed in step 1.

**Cause.** Dynamo traced the audit's own Python, and the update's dispatch mode was left inside a compiled function.

**Fix.** Each function through which PyTorch enters the audit is hidden from Dynamo. Within a compiled optimizer, the mode stays until the step ends.

**Test.** `test_it_may_compile` in `tests/torch/test_no_trace.py`.

**Cost.** One more Python call for each product and collective.
