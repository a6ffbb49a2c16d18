# A DDP job restarted with other bits if the audit had the bare model, or within an accumulation

**How it showed.** A restart differed from an unbroken job, and the second proof withdrew the run. Found by an independent review of PyTorch loops.

**Cause.** DDP was looked for only among the given modules. No checkpoint said whether its next pass broadcasts buffers, and gradients from `no_sync` were taken for its first sum.

**Fix.** `Audit` finds every DDP of the process that holds the model's weights, and has `replicate` make its own at once. Checkpoints hold that flag, and only a sum counts as DDP's first step.

**Test.** `tests/torch/test_loops_that_restart.py`.

**Cost.** A checkpoint's layout has one more key. A DDP that was not given gets no vote of replicas, as before.
