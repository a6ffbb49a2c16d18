# `verify` hid an input that the run wrote again

**How it showed.** An independent review of the clients had a `Trainer` script read `config.json` from its `output_dir`, and end with `save_model()`. The verifier did not find the file, and crashed.

**Cause.** A proof from step 0 hides all in that folder that has changed since the run began. To show the new file would mislead a script that takes it for the sign of a finished run.

**Fix.** A run's first start copies the files that `Trainer` may write again, such as the configuration and the tokenizer's, into `inputs/`. The verifier sees those.

**Test.** `test_a_verifier_sees_an_input_as_it_was_before_the_run_wrote_it_again`.

**Cost.** Those copies. Weights are not copied, so a run that writes over its own first weights cannot be proved.
