# A further optimizer whose state began as zeros passed for a saved one

**How it showed.** The model's last layer began as zeros, and a second AdamW that nothing saved stepped the first. The job was not refused, and a restart began that optimizer anew.

**Found by** an independent tester who attacked the fix that [refuses such an optimizer](loop-new-group-cannot-resume.md).

**Cause.** One equal fingerprint counted as proof that `extra` saves it. Its first moments were zeros, as were some of the audited optimizer's.

**Fix.** A tensor that is all one value proves nothing. If there are only such tensors, and the checkpoint has their like, the next step decides.

**Test.** `test_an_optimizer_that_the_audit_was_not_given_is_refused_though_its_state_begins_as_zeros` in `tests/torch/test_restarts.py`.

**Cost.** Each step fingerprints the state once more, until that is decided.
