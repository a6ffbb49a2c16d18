# A Lightning restart lost a step of `ReduceLROnPlateau`

**How it showed.** An independent tester of the frameworks restarted such a job at an epoch's end. It went on with twice the learning rate of an unbroken one.

**Cause.** Lightning steps that scheduler after the epoch's checkpoint, and does not save its score.

**Fix.** The checkpoint has the score that is still due, and a restart takes that step first.

**Test.** `test_a_restart_makes_up_the_step_of_a_plateau_scheduler` in `tests/frameworks/test_lightning.py`.

**Cost.** A new key, which older checkpoints lack: they go on as before. So does one that is saved before its epoch's score is known.

**Since.** Another tester showed that the refusal left a run that was itself restarted from such a save with no way to a proof. A proof may now begin there, as it loses the same steps (`test_a_proof_begins_before_a_plateaus_score_if_the_run_was_restarted_there`).
By the code, later restarts of such a run lose a step without the warning, since Lightning's count of epochs stays off by one.

**Later still.** Reading Lightning's loops showed three more losses, all its own. A restart from a batch's hook skips the validation that was due. It skips the scheduler's step at the end of *any* epoch that it restarts in. And a scheduler that goes by steps loses its step, or finds no score.

A checkpoint now has the scores that no validation will bring, under a second key. A restart from it runs Lightning's own end of that batch, and the epoch's step. It still skips `on_train_epoch_end`, as Lightning does, since the usual `torch.stack(self.outputs)` there fails without a batch. So a score that only this hook logs is still refused without a path. The tests of that refusal now use such a score.

Checkpoints without the key go on as before, so that a verifier repeats what their runs did. So does a report-only job, and its step log says so.

`tests/frameworks/test_lightning_plateaus.py` compares five such restarts with unbroken jobs, bit for bit.

An independent review of this fix showed that the epoch's step then used a mean of only the restart's own batches. A checkpoint within an epoch now has each rank's running totals of a monitored tensor. A monitored torchmetrics object still begins again.

It also restarted after an epoch's last validation, and the step failed for lack of a score. The checkpoint now has that score. If only an earlier epoch has logged one, the step is skipped, as Lightning does.
