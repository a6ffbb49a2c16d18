# A checkpoint that verifiers had refuted stayed on offer

**How it showed.** A chip erred in a script that kept a counter in a plain variable. Two verifiers saw the step differ, recorded nothing, and a restart took the corrupt checkpoint.

**Cause.** Any sign of a changed job, or of a fault in the verifier, excused the difference.

**Fix.** Nothing excuses a difference, not even one at step 0.

**Test.** `tests/torch/test_verify_beside_a_run.py::test_state_that_no_checkpoint_holds_gets_no_chip_named`, and the start-up faults in `tests/torch/test_verify_whole_script.py`.

**Cost.** A verifier with wrong arguments, or of an unseeded script, withdraws sound checkpoints.
