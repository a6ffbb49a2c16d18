# Odd sums crashed a healthy job

**How it showed.** An independent review made healthy jobs' sums in unusual ways. Three crashed: a scalar on one rank against one element on another, a sparse tensor, and a sum that began in inference mode and was awaited outside it.

**Cause.** A sample tried one known sum for each shape, so ranks made different numbers of them. A traced step did not look into an operator's lists, and so took a sum of sparse tensors, or of another device's, for one that it can check. And tensors that were made in inference mode were written outside it.

**Fix.** Known sums go by the number of elements. A traced step watches just the collectives that any other step does. The check of sums writes in inference mode.

**Test.** `test_odd_sums_do_not_stop_a_healthy_job` in `tests/torch/test_differences.py`.

**Cost.** None.
