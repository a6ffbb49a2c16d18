# `zip` draws a batch before the checkpoint is written

**How it showed.** A loop over `zip(loader, steps)` had a stateful loader in `extra`, and called `finish` as a turn began. Its restart gave step 4 the fifth batch. From a periodic checkpoint the restart was refused, since the run had noted the batch that came next.

**Found by** an independent review, which followed the manual.

**Cause.** `zip` asks the loader first. The audit ends a step, and saves it, only when it is asked for the next.

| option | result |
|---|---|
| Take the loader's state as it was at the optimizer's step | Not built. Nothing says which object in `extra` is the loader, and a schedule must be taken later |
| Refuse a restart if an object in `extra` has moved before the loop, and no next batch is noted | Not built. It also refuses a script that peeks at its first batch |
| **Note an object that moved before the loop, and again after the first gradient. Refuse a restart in which it moves before the loop** | Chosen. A restart goes on if its batch is the one that the run noted, if the loader has allowed for that batch, or if the script had left the last turn, so that `zip` drew nothing |

The manual now says to draw inside the body.

**What stays.** That rule fails for a script that draws its next batch as its body ends, and then leaves by `break`. Its loader has moved after the last gradient, and so has one that `zip` has run to the end of its epoch, which must go on.

**Tests.** `test_a_restart_that_would_skip_the_batch_that_zip_has_drawn_is_refused` in tests/torch/test_leaving_the_loop.py, and the next.

**Cost.** Rank 0 asks such objects for their state up to four more times in each start.
