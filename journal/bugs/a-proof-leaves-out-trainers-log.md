# A proof left out `Trainer`'s log

**Found by** an independent review of the look back.

**How it showed.** A chip got a score wrong, and a callback read it from `state.log_history`. The checkpoint was proved with that score in it.

**Cause.** The log also holds times, so none of it was compared.

**Fix.** The verifier compares each evaluation's scores with those of its own log, and tries once more if one differs. If the script has looked that score up by name, it counts as a monitored one: a repeated difference withdraws, and an unrepeatable one is refused. For any other, the clean copy gets the verifier's value. No stored fingerprint changes.

**Other options,** by reasoning. To withdraw for any repeated difference would hit healthy runs: an evaluation's batch size may change at a restart, and a subclass may log counts since its start. Only to replace the score would leave it in the run's later checkpoints, whose doubt that proof ends.

**Tests.** `test_a_wrong_score_in_trainers_log_is_not_proved`, and the three after it.

**Cost.** A proof takes two tries if a logged score of the script's own does not repeat.

**Left.** The logged training loss is not compared, since a restart averages it over other steps; `test_a_wrong_logged_loss_is_not_proved` is expected to fail. Nor is an evaluation that the verifier did not make. A score that is first read after the proof's end, or not by its name, is right only in the clean copy.
