# A loop that began from another run's `clean` copy cannot be proved

**How it showed.** `verify` refused, and blamed a missing step log. Nothing was withdrawn.

**Found by** an independent tester who attacked the last fixes.

**Cause.** A proof looks for its start only in the run's own folder.

**Fix.** None yet. Left to try: begin at the copy that the folder names as its origin, without the buckets that the run recorded later.

**Test.** `test_a_run_that_began_from_anothers_clean_copy_can_be_proved` in `tests/torch/test_named_chips.py`, which is expected to fail.

**Cost.** None.
