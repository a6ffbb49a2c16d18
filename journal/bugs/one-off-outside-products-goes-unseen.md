# A one-off error outside products goes unseen

**This bug is open.**

**How it showed.** Four errors in `gelu_backward` passed 20,000 steps at the default share, and the last checkpoint was recommended as `screened`.

**Cause.** No alarm covers such an operator, and one step in 100 is sampled.

**Tried.** No sample of a share s can see a single error with a chance above s, and an elementwise operator has no checksum that is cheaper than running it again. `replay_share=1` sees it, for about three times the work, and `verify` sees it afterwards.

**Test.** `test_a_one_off_outside_products_is_not_applied_at_the_default_share` in `tests/torch/test_differences.py` is a strict expected failure. The test before it passes at `replay_share=1`.

**Since then** [only a clean checkpoint is recommended](../only-clean-is-recommended.md), so such an error is still applied, but never recommended or proved (`tests/torch/test_unproved.py`).
