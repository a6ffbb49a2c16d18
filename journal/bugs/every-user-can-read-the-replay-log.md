# Every user of a host could read the replay log

**Found by** an independent review of the operator's tools.

**How it showed.** With `REPLAYAUDIT_REPLAY_LOG_DISK`, weights and training data had mode 644 in open folders.

**Cause.** The log was made with default modes, outside the run's folder.

**Fix.** Each rank's folder is private, wherever it lies. On a host's own disk so is the run's, which closes an existing log too; and one that another user has made is refused.

**Test.** `test_no_other_user_can_read_a_log_or_have_it_written_into_an_open_folder`.

**Cost.** None: replayers need the run's secret, which only its user can read. Ranks' folders that an earlier release made in `REPLAYAUDIT_REPLAY_LOG_FOLDER` keep their modes.
