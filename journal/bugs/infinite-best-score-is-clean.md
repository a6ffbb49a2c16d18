# A `clean` copy held a wrong, infinite best score

**How it showed.** A chip made a Lightning validation loss minus infinity. The checkpoint became `clean` with that score, which no later one could beat.

**Cause.** Lightning writes an infinity for no score, and for NaN, so a proof skipped all infinities.

**Fix.** It skips only the worst one, which is the one that Lightning writes.

**Test.** `test_an_infinite_best_score_is_compared` in `tests/frameworks/test_lightning.py`.

**Cost.** None.
