# `supervise --verify` tainted a healthy run and dropped a healthy host

**How it showed.** A setting was edited while the job trained, and the lagging verifier read the new value. The run's work was tainted, and too few spares were left to prove anything.

**Cause.** The verifier's case was a final taint, and the supervisor left its lone suspect out.

**Fix.** The supervisor stops a job only when two verifiers on different hosts got the same result and the best checkpoint that is left is `clean`. The follower proves that one first. The suspect stays as a spare if too few would remain without it.

**Test.** `tests/torch/test_verify_beside_a_run.py::test_supervise_proves_a_run_and_takes_it_back_from_an_unseen_fault`

**Cost.** A job trains on past a real fault for two proofs. If no checkpoint before the fault can be proved, a person must decide.
