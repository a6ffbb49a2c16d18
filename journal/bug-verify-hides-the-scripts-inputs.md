# `verify` hides an input that the run wrote again

**How it showed.** An independent review of the clients had a `Trainer` script read `config.json` from its `output_dir`, and end with `save_model()`. The verifier did not find the file, and crashed.

**Cause.** A proof from step 0 hides all in that folder that has changed since the run began.

**Still open.** No fix was tried. To show every such descriptive file would mislead a script that takes `config.json` for the sign of a finished run. The run would have to record what the folder held at its start. Keep inputs in another folder.

**Test.** `test_a_verifier_sees_an_input_that_the_run_wrote_again` in `tests/torch/test_known_bugs.py`, which is expected to fail.
