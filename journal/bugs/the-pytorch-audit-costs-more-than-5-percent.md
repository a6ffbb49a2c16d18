# The PyTorch audit costs more than 5% (open)

**How it showed.** [The results](../../docs/results.md) give 9.8% for the main PyTorch job, and more for small ones.

**Cause.** No one part: the checksums of products, the checks of other operators and of sums, the fingerprints and the samples add up.

**What was tried.** [Rounds of work on the cost](../the-whole-pytorch-audit.md) brought it from 13.3% to 4.9% at width 8,192, but not at the main job's 4,096. What is left to cut is checks, and so errors would be missed. Later fixes, such as the twins of sums, add to the cost.

**Test.** `test_the_pytorch_audit_adds_at_most_5_percent` in `tests/documents/test_figures.py` is a strict expected failure. It reads the published figure.
