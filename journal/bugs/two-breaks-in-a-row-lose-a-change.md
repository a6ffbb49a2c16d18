# Two breaks in a row lost a change

**Found by** an independent review of checkpoints.

**How it showed.** Two jobs in a row called `finish` before their turn's clamp. The third went on from there, without that clamp.

**Cause.** So that short jobs would advance, a second left turn was taken for whole unless it lacked a write that earlier turns had. With no earlier turn to go by, or with a rare change, that guess was wrong.

**Fix.** The guess is gone, and a restart always goes back from an early end. After two in a row, the next job also saves after 1, 2, 4 and so on of its steps, until a checkpoint is due. So it keeps over half of its whole turns.

**Tests.** `test_a_change_that_two_breaks_in_the_second_step_have_skipped_is_not_lost`, `test_jobs_that_are_shorter_than_the_time_between_checkpoints_advance`.

**Cost.** The second job's steps are repeated too, and the third writes up to log2(`checkpoint_every`) + 1 more checkpoints. Jobs that each leave within their first turn never advance, and are warned at each start.
