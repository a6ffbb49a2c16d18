# A second model in one script got the first one's weights

**How it showed.** A sweep made two `Audit`s with one folder. The second loaded the first's last checkpoint, trained no step, and exited with 0. Found by an independent review of the PyTorch library.

**Cause.** Only the adapters had a guard.

**Fix.** `Audit` refuses another model in a folder where this process has finished one, unless it is told where to resume. A report-only job trains it unaudited.

**Test.** `tests/torch/test_loops_that_restart.py`.

**Cost.** None.
