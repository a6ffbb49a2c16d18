# A faulty chip was taken for the script

**How it showed.** After samples had passed, one chip of two got a custom operator wrong, or two of three began to err at random. The script was blamed.

**Cause.** One chip shows in two batches, which counted as most replicas, and passed samples were ignored.

**Fix.** A differing call is the script's only before any sample of this start has passed. It must differ in more than two batches, or waver: on most replicas for a custom operator, and on all for PyTorch's own.

**Test.** `test_a_difference_that_begins_after_a_passed_sample_is_not_the_scripts` in `tests/torch/test_differences.py`.

**Cost.** A job whose backward pass stops being deterministic in mid-run is stopped once.
