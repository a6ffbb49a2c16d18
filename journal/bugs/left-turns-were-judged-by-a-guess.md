# Whether a left turn was whole was guessed

**Found by** an independent review of checkpoints, and by three expected failures. A signal's handler called `finish` within `optimizer.step()`, and half an update was certified. A whole last turn got no checkpoint once a warm-up had ended. A `break` before the first change of a rate by hand gave a restart other bits.

**Cause.** The audit learned what changes in every turn, and took a turn for whole if all of that had changed.

**Fix.** It learns nothing. A left turn is saved, unless some rank is within its update or the ranks are at different optimizers. Closing the audit right there failed now and then, since the handler may run inside the audit's dispatch mode, so that waits until the loop is let go of. A restart passes over a saved one, unless all steps were done. The setting `accept_left_turn`, which no release had, is gone.

**Tests.** `tests/torch/test_leaving_the_loop.py`.

**Cost.** A job that calls `finish` after its update repeats up to one interval. The note in the manifest has one more key.

**Left.** An independent review showed that jobs shorter than that interval then never advanced. So after a second left turn with no whole one saved in between, a restart goes on, unless something stood still in that turn, or it lacks the write to the weights that its job's whole turns had. To refuse would stop a long run whenever it is preempted twice in one interval. A rare change that both breaks skipped can then be lost, as it could before. So can a usual one, if the job had no whole turn outside a sample: `test_a_change_that_two_breaks_in_the_second_step_have_skipped_is_not_lost`. To go back then too would keep a short job that samples every step from ever advancing. That guess has [since been dropped](two-breaks-in-a-row-lose-a-change.md).

A finished run that gets more steps is refused only if something in `extra`, or a rate that has changed before, stood still in its last turn, and no person has named that checkpoint. To refuse it always would stop every loop over `zip` from being extended.
