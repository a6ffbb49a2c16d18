# A score that ranks shared by chance withdrew a healthy run

**How it showed.** Each rank of a Lightning job had a score of its own, as with an accuracy that is not synchronized. Once all had the same. The proof demanded it in the ranking, and withdrew every checkpoint.

**Cause.** It beat the score that rank 0 had kept, but not another rank's, so Lightning had rightly dropped it.

**Fix.** A score is missed only if it beats a kept one that all ranks shared too.

**Test.** `test_a_score_that_ranks_share_by_chance_need_not_be_kept` in `tests/frameworks/test_lightning.py`.

**Cost.** None beyond [the open case](clean-copy-has-unproved-scores.md) of ranks with scores of their own.
