# A flip after a product's rounding was missed on a CPU

**How it showed.** Three fault tests failed in their strict form. Two were about [sums](small-error-in-a-sum-is-never-seen.md) and [fingerprints](wrong-fingerprint-stops-or-taints-a-sound-job.md).
In the third, a bit flipped in a product's 16-bit result, and its check passed.

**Cause.** One pass rounded and checked each span of a row while it was in the first cache. Nothing read the result again.

**Fix.** That pass also takes a weighted sum of the rounded bits. The check reads the whole result again, and compares.

**Test.** `test_any_flip_of_the_rounded_result_is_caught` in `tests/torch/test_products.py`, as it first stood.

**Cost.** One more read of each checked 16-bit result.
