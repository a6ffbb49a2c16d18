# A verifier ended a healthy run's checkpoints for good

**How it showed.** After one or two verifiers had read an edited file, no proof could give the checkpoints back.

**Cause.** The verifiers closed an inquest with suspects. That is an unresolved case, which taints finally.

**Fix.** A difference between a run and its proof now only withdraws. The verifier sends a dissent, with the chip that differs as a suspect, and never a claim or a case file.

**Test.** `tests/torch/test_verify_beside_a_run.py::test_an_edited_file_withdraws_until_it_is_put_back`

**Cost.** A faulty chip that only `verify` sees is a suspect, and is not named.
