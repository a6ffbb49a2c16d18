# A script that sets a layer after `Audit(...)` got only its first proof

**How it showed.** Such a script is refused at a restart, where it would overwrite that layer's training. So was each verifier that began at a clean copy, though the run had never restarted.

**Found by** asking whether the job of an independent review, which ends in that refusal, can be proved.

**Cause.** The refusal did not ask for another start.

**Fix.** It does, so `verify` goes back to step 0.

**Test.** `test_a_script_that_sets_a_layer_at_each_start_is_proved_from_step_0`.

**Cost.** Each of its proofs runs from step 0.

**Rejected.** To let its restart go on by undoing the write. The audit cannot tell a mistake from a layer that is replaced on purpose.
