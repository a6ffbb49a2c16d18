# A fault in the verifier got a chip of the run named

**How it showed.** Under FSDP2 a bit flipped in a verifier's shard, which only another rank's batch used. That rank's chip in the run was named.

**Cause.** All witnesses gathered the same damaged shard, so they agreed against the log.

**Fix.** A difference between a run and its proof now only withdraws. The verifier sends a dissent, with the chip that differs as a suspect, and never a claim or a case file.

**Test.** `tests/torch/test_verify.py::test_a_proofs_first_step_suspects_a_chip_whose_peer_matches` shows that even unanimous verifiers send no accusation.

**Cost.** A faulty chip that only `verify` sees is a suspect, and is not named.
