# A script's second model was replaced by its first

**How it showed.** A script trained two folds in one output folder. The second loaded the first one's last checkpoint and trained no step.

**Cause.** Each call of `fit` or `train` looked like a restart of the same run.

**Fix.** A process remembers the folders that it has audited in and the checkpoints that it resumed from. A later call is refused if it would get one of those without asking.

**Test.** `test_a_trainer_takes_no_other_models_weights_and_does_not_train_over_them` in `tests/torch/test_restarts.py`.

**Cost.** Such a script needs an output folder for each model.
