# A `clean` copy held a best metric that nothing had proved

**How it showed.** A `Trainer` checkpoint became `clean` though its verifier had got another `best_metric`, which decides the best model and early stopping.

**Cause.** Of `trainer_state.json`, a proof compared only the step and the callbacks' state.

**Fix.** It compares the best metric too.

**Test.** `tests/torch/test_verify_files.py::test_a_proof_compares_the_trainers_best_metric`

**Cost.** A job whose evaluation does not repeat bit for bit cannot be proved if it tracks a best metric. Trying to withdraws all its unproved checkpoints, as any difference does.
