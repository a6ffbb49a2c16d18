# A stateful loader in a `zip` lost a batch at each restart

**Found by** an independent review of checkpoints, with the manual's own loop. `zip(loader, steps)` draws before the checkpoint is taken. So a restart was refused for good, or skipped that batch, and no proof could begin at a copy.

**Cause.** The audit noticed this in the first turn, but objected only at the restart.

**Fix.** The job is refused after two turns, or before an earlier checkpoint, if a count in `extra` moves before the loop and after each gradient, but not in between. By one turn alone, a count of evaluations was refused too. The mended script then begins anew, since checkpoint 0 is a batch ahead too.

Saving the position as the gradient ends was thought through, and not built. At an epoch's end torchdata's loader would then give an empty epoch, and a draw that uses a global generator would get other numbers.

**Tests.** `test_a_stateful_loader_in_a_zip_is_refused_before_it_is_saved`, `test_a_batch_that_was_drawn_just_before_a_break_is_not_skipped`.

**Cost.** Such a script must draw in its body, or accept the loss with `REPLAYAUDIT_CHECK_DATA=0`.
