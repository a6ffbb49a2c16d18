# `supervise` started over among checkpoints

**How it showed.** A Trainer job with 40 unaudited steps was put under `supervise`. It trained from step 0, and its retention deleted checkpoint 40. The same happened after the service lost its disk, and in `train.sbatch`.

**Cause.** The supervisor passed "the service knows of none" on as an empty `REPLAYAUDIT_RESUME`, which the library took for a person's order. The batch script took exit code 4 for a new run.

**Fix.** Every PyTorch job goes through `restart.choose`. An empty value is no order; `from-scratch` is. `supervise` marks its path as an offer, and the job decides for itself. `Trainer` and Lightning look for existing checkpoints before they begin at step 0. `supervise`, `resume`, `train.sbatch` and a supervised exact trainer look in the run's folder.

**Test.** `test_an_empty_variable_is_no_order_to_start_again` and `test_a_trainer_takes_no_other_models_weights_and_does_not_train_over_them` in `tests/torch/test_restarts.py`; `TestNobodyStartsOverInAFolderThatTheServiceDoesNotKnow`; `test_a_supervised_job_does_not_start_over_among_checkpoints`.

**Cost.** The meaning of an empty variable has changed, and a supervised command has three more variables to pass on.
