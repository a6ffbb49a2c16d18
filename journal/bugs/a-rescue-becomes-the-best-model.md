# A rescue became the best model

**How it showed.** An independent review of a newcomer's use of `Trainer` had a fault repaired in the step after the best evaluation, where the script saves nothing. The job delivered the rescue's weights.

**Cause.** `Trainer` takes any folder of its best step's name.

**Fix.** The manifest says that it is a rescue, and `Trainer` does not see such a folder as it looks for the best.

**Test.** `test_a_rescue_does_not_become_the_best_model` in `tests/torch/test_trainer_epochs.py`.

**Cost.** One more key in the manifest.
