# A run that was given more steps was withdrawn for good

**How it showed.** An independent review of a newcomer's use of `Trainer` raised `max_steps`, trained on, and ran `verify`. The run was withdrawn, and retention had deleted the one checkpoint whose proof could give it back.

**Cause.** The default schedule depends on the total, which no log recorded.

**Fix.** The step log records it for the stock schedules that use it. A verifier with another total refuses before its first step, and says which checkpoint to prove first. Retention keeps that one until it is proved.

**Test.** `test_a_run_that_was_given_more_steps_is_proved_in_two_parts` in `tests/torch/test_trainer_epochs.py`.

**Cost.** One more checkpoint for each extension. A script's own schedule, other frameworks and older logs are not covered.
