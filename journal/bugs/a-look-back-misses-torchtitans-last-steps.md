# A look back left out TorchTitan's last steps

**Found by** an independent review of TorchTitan.

**How it showed.** A look back cleared a run, but its final model kept its mark, and nothing could lift that.

**Cause.** By default the last save has only weights. Looks back and proofs end at a whole checkpoint.

**Fix.** The adapter first saves a whole one, in `replayaudit-whole`. If that fails, the weights are still written. A restart from it writes them again, as a kill may have come in between. A report-only job saves nothing more.

**Other options.** To replay up to the export would have lifted the mark, but still left `verify` and `deliver` without the last steps.

**Tests.** `test_a_look_back_clears_the_steps_of_torchtitans_final_model`, `test_a_restart_at_the_end_writes_the_final_model_that_a_kill_has_cost`.

**Cost.** One more whole checkpoint at a run's end.
