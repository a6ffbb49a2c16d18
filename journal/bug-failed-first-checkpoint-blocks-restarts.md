# Open: a failed first save blocks every restart

**How it showed.** After a kill or a wrong write in a framework's first save, each restart is refused.

**Cause.** The step log is written before the checkpoint, and is taken for a good checkpoint.

**State.** Not mended yet; nothing has been tried.

**Test.** `test_a_job_whose_first_save_was_cut_short_begins_again` in `tests/torch/test_restarts.py` is an expected failure.

**Cost.** A person must set `REPLAYAUDIT_RESUME=from-scratch` once. Nothing is lost.
