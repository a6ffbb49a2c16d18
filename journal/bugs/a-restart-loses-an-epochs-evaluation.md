# A `Trainer` restart loses an epoch's evaluation (open)

**Found by** an independent review of [the fix for patience](a-restart-renews-trainers-patience.md).

**How it showed.** A job evaluates by epochs and saves by steps. After a restart from an epoch's last step it stopped early at step 20, and the unbroken job at 19.

**Cause.** That save comes before the evaluation, and `Trainer` resumes with the next epoch.

**Not fixed, and no fix was built.** A verifier already makes that evaluation up, in `_go_on_as_the_run_did`. For a restart to do so, its step log must say it, `run_skipped_epoch_end` must follow, and the evaluation may itself end training. `save_strategy="epoch"` saves after the evaluation.

**Test.** `test_a_restart_keeps_an_epochs_evaluation` is expected to fail.
