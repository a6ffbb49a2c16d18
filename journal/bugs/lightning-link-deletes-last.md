# Lightning deleted the newest certified checkpoint to make a link

**How it showed.** An independent tester of the frameworks restarted a job with `save_last="link"` from a real `last.ckpt`. Lightning replaced that by a link to a tainted checkpoint, and `resume` went back six steps.

**Cause.** `ModelCheckpoint._link_checkpoint` removes the file itself, and not through the strategy.

**Fix.** The adapter makes room first, as for any save that gets no grade.

**Test.** `test_a_link_does_not_take_the_place_of_a_certified_checkpoint` in `tests/frameworks/test_lightning.py`.

**Cost.** Two barriers for each link.
