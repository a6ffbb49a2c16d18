# A second phase of one script forgot the first one's taint

**How it showed.** Two report-only `Trainer`s trained one model in turn. A wrong step was applied in the first, and the second's checkpoints were `screened`. Found by an independent review of the PyTorch library.

**Cause.** A job inherited a grade only from files.

**Fix.** An audit leaves its grade on the modules that it trained, and one that begins at step 0 with any of them earns no more.

**Test.** `tests/torch/test_loops_that_restart.py`.

**Cost.** A model that is initialized again in place keeps that grade. A copy of its weights in another model does not, and later doubts about the first phase do not reach the second.
