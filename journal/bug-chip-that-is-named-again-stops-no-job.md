# A repaired chip that was named again stopped no job

**How it showed.** A job restarted on a repaired chip. Another run named that chip, and the job trained on.

**Found by** an independent review of the exact library.

**Cause.** The job ignored, for all its life, the chips that its stale feedback had listed at the start.

**Fix.** It ignores one only until intact feedback has stopped listing it.

**Test.** `tests/exact/test_reopening.py::test_a_repaired_chip_that_is_named_again_is_news`

**Cost.** None.
