# A changed frozen weight that a Lightning module's `state_dict` leaves out is not missed

**How it showed.** A module dropped its teacher, which follows the student, in an override of `state_dict`. Its checkpoints were `screened`, and one was proved `clean`, but every restart was refused, since the weights differed.

**Found by** an independent tester who attacked the fix for a hook that does the same.

**Cause.** The adapter expects what `state_dict` gives, and a frozen weight may be missing.

**Fix.** None yet. Left to try: also expect each frozen weight that `state_dict` lacks and that the script would not build again.

**Test.** `test_or_if_the_module_itself_leaves_it_out` in `tests/frameworks/test_lightning.py`, which is expected to fail.

**Cost.** None.
