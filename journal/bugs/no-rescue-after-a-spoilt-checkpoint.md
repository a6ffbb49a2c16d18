# No rescue was written after a spoilt checkpoint

**How it showed.** A weight flipped just before checkpoint 200, which was `tainted`. Step 201 convicted the chip, and the job stopped without saving the state that three replicas held.

**Cause.** A checkpoint counted as saved whatever the read-back found, so a rescue seemed needless.

**Fix.** It counts only if it matches. Otherwise the replicas whose state is intact [write it again](chip-that-corrupts-checkpoints-is-never-named.md). So they do for a spoilt rescue.

**Test.** `test_a_state_that_changes_before_its_checkpoint_is_saved_by_the_others` and `test_a_spoilt_rescue_is_written_again` in `tests/exact/test_bad_checkpoints.py`.

**Cost.** None beyond that fix's.
