# An exact trainer that is given no path begins at step 0 beside its checkpoints

**How it showed.** An independent review started the stand-in twice in one folder, the second time without `--resume`. It warned and trained from step 0, and `resume` then gave the new attempt.

**Cause.** Only a supervised job was refused.

**Fix.** Every exact job is, unless `REPLAYAUDIT_RESUME` or its `resume` is `from-scratch`. A drill gives that order. A worker that rejoins a running job needs none.

**Test.** `test_a_forgotten_resume_flag_deletes_nothing` in `tests/library/test_identity.py`.

**Cost.** If checkpoints were written and none was certified, a person must give a path or the order.
