# A script's next phase began from an older checkpoint

**Found by** an independent review of recovery.

**How it showed.** The service restarted as a phase ended at step 20. The next phase began from step 10, and took those steps with its own loss. All exited with 0.

**Cause.** Each phase asked the service for a checkpoint, and the agents had not yet sent the last one.

**Fix.** A process that has finished a phase takes what it has last saved or loaded, in a loop or a framework. That is vetted like a named checkpoint, but for its grade. `Audit` refuses to go on from an earlier step than that phase's end.

**Tests.** `test_a_next_phase_goes_on_from_the_last_ones_end_though_the_service_lags`, `test_a_next_phase_is_refused_if_the_last_ones_end_has_no_checkpoint`.

**Cost.** If that checkpoint is in doubt or lost, the whole script must be started again.
