# A restart took a checkpoint that a verifier had just refuted

**How it showed.** With the verifier's agents cut off or merely slow, `verify` said that checkpoints were withdrawn, and `resume` still gave the newest of them.

**Cause.** The dissent went only into the spools. A failed sample is also noted in the run's folder, which a verifier cannot write.

**Fix.** The job leaves its dissent in the proof's folder. `verify` notes it in the run's `withdrawn/`, and removes the note once the service has heard of it, or a later `verify` proves the step. A verifier that is started by hand leaves no note, and nor does a command that is killed before its job ends.

**Test.** `tests/torch/test_verify_files.py::test_a_dissent_withdraws_before_the_service_has_heard_of_it`

**Cost.** A failed `verify` waits up to 5 s for the service. A note that the service heard of later than that stays until a proof.
