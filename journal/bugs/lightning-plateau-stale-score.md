# A Lightning restart gave `ReduceLROnPlateau` a stale score

**How it showed.** An independent tester of the frameworks' fixes monitored a training loss, and saved as the validation ended. A restart halved the learning rate, and a second proof withdrew the healthy run. So did one from a save by `every_n_train_steps` in an epoch's last batch.

**Cause.** The score was taken from `callback_metrics`, which gets training's mean only at the epoch's end. A checkpoint did not say if its score was unknown.

**Fix.** The mean is computed from the epoch's totals, as Lightning is about to. An unknown score is saved as None. A restart then warns, and a proof from there is refused.

**Test.** `test_a_plateau_schedule_is_proved_with_this_epochs_training_score_though_a_validation_saves` and `test_no_proof_begins_before_a_plateaus_score_is_known` in `tests/frameworks/test_lightning.py`.

**Cost.** Up to two small sums over ranks in such a save.

**Still open.** With an unknown score a restart skips that step of the scheduler, and perhaps the next. Lightning goes on in the next epoch, so the validation that would give the score never runs. `test_a_restart_from_there_loses_no_step_of_the_scheduler` is expected to fail.

**What was tried.** A restart marked the last batch as done, and let Lightning finish that epoch. With a validation's score the scheduler then lost no step. But the checkpoint lacks what training had gathered in the epoch, and three healthy jobs crashed at the restart: one that monitors training's mean, one whose `on_train_epoch_end` stacks its steps' outputs, and, once that hook was skipped, one that logs its score there. A warning and another learning rate do less harm, so the change was dropped.

**Closed** by [refusing such a restart](../refusing-unclear-starts.md): `test_a_restart_that_would_lose_a_step_of_a_plateau_scheduler_needs_its_path`.
