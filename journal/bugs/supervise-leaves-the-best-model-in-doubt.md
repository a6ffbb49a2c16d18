# `supervise` leaves `Trainer`'s best model in doubt

**Found by** an independent review of the adapters.

**How it showed.** With `load_best_model_at_end` and one naming, the job trained to its end, and then failed three times with no model.

**Cause.** `supervise` proved the newest checkpoint. That vouches for the earlier steps, but not for the files of the best one, which the job then refused.

**Fix.** It first proves the checkpoint that `trainer_state.json` names as the best, if that is in doubt, and goes on from there.

**Tests.** `TestTheBestModelThatTrainerWillLoadIsProvedOnTheWay`.

**Cost.** One more start of the verifiers, and no more steps.
