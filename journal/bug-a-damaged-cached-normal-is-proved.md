# A damaged cached normal number is proved

**How it showed.** NumPy's spare normal number was damaged on one DeepSpeed rank at a save. Proofs of each save in turn gave `clean`, while one long proof withdrew.

**Found by** an independent review of the fixes of `verify`.

**Cause.** Generators are compared by their next words, which leave that number out. Python's and PyTorch's may have the same gap.

**Fix.** None. It is open, and no fix was tried.

**Test.** `test_a_clean_copy_does_not_vouch_for_a_damaged_cached_normal`, an expected failure.

**Cost.** None.
