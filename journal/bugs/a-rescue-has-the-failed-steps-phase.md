# A rescue checkpoint had the phase of the step that failed

**How it showed.** A loop unfroze weights and lowered its learning rate in the very turn in which a chip erred. The rescue had them unfrozen, with the old rate, and a restart trained on with other bits. If the loop added a parameter group there, no job could load the rescue.

**Found by** an independent tester of the clients.

**Cause.** The settings were copied as the step began, but the groups, the unfrozen weights and the modes were read when the rescue was written.

**Fix.** They are noted together with the settings.

**Test.** `test_a_rescue_has_nothing_of_the_phase_that_the_failed_step_began` in `tests/torch/test_restarts.py`.

**Cost.** Each step lists the names in the optimizer's groups. That was not timed.
