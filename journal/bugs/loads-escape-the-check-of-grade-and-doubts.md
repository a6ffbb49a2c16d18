# Some loads escaped the check of grade and doubts

**How it showed.** An independent review of a newcomer's use of `Trainer` gave a doubtful checkpoint in `REPLAYAUDIT_RESUME`, and nothing said so. A named one escaped `REPLAYAUDIT_ACCEPT=clean`. Other reviews found that a `clean` one escaped its origin's doubt, and that another run's best model was loaded unhashed.

**Cause.** Each way to load had its own check, or none.

**Fix.** `restart.objection` judges every checkpoint that the service did not choose. It heeds the doubt of a clean copy's own entry, and not that of its original. Another run's best model is hashed and looked up as an origin is. An order overrides a doubt, with a warning, but not the grade to accept. Refusing it was rejected: it is the only way on while the service is away, and the service keeps the mark.

**Test.** `tests/torch/test_choices.py`, and `test_a_best_model_of_the_run_before_is_checked` in `tests/torch/test_trainer_epochs.py`.

**Cost.** A start by order asks the service, for up to a few seconds.
