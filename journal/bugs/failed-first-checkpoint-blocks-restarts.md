# A failed first save blocks every restart

**How it showed.** After a kill or a wrong write in a framework's first save, each restart is refused.

**Cause.** The step log is written before the checkpoint, and is taken for a good checkpoint.

**Fix.** A note in `failed-saves/` stands from before the step log until the files are [read back and reported](kill-in-the-first-read-back-blocks-restarts.md). A restart ignores such saves. An independent review found that a failed second copy of a step then hid the good first one, and the job began at step 0. So a step that lies intact under another name gets no note.

**Test.** `test_a_job_whose_first_save_was_cut_short_begins_again` and `test_a_failed_second_copy_does_not_hide_the_only_checkpoint` in `tests/torch/test_restarts.py`.

**Cost.** One small file for each save.
