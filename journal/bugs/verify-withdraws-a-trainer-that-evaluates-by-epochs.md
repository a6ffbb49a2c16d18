# `verify` withdrew a `Trainer` run that evaluates by epochs

**How it showed.** An independent review of the frameworks' adapters set `eval_strategy` and `save_strategy` to `"epoch"`. The first proof withdrew every checkpoint for its `rng.cpu`. A rescue in an epoch's first step failed alike.

**Cause.** A verifier took `begin_step` at its target for the sign that the script saves nothing there. `Trainer` reaches that before the epoch's evaluation, whose loader draws a seed.

**Fix.** A verifier compares a rescue where the run wrote one: at the next step's first micro-batch, with the random state and buffers of the last `begin_step`, or else in `finish`. That holds for every adapter. Guessing an epoch's last step was rejected, since a stream does not know it.

**Test.** `tests/torch/test_trainer_epochs.py`.

**Cost.** A verifier of a rescue draws one more batch.
