# A new run lost the mark on another run's checkpoint

**How it showed.** A job was told to begin, in a new folder, from a checkpoint that its run had withdrawn. It certified all that followed. So did a run whose folder had been moved.

**Cause.** A manifest cannot say what was found out later, and the service follows lineages only within a run.

**Fix.** `record/marks.py` finds the run that wrote the checkpoint, reads its notes and asks its service. Any mark, or no answer, refuses the job. If that is accepted, a mark becomes a taint, since the new run could never prove those steps. A folder remembers which runs it was before.

An independent review found that with no answer, the option and `report_only` still took the checkpoint as given, and so lost a mark that only the ledger had. No answer now counts as a mark (`test_a_new_run_does_not_lose_its_origins_mark_if_its_service_is_silent`).

Another found that the folder's notes were held only against the checkpoint's own attempt. They now count for each earlier one that is not proved (`test_a_new_run_is_tainted_by_a_note_about_an_earlier_attempt_of_its_origin`).

**Test.** `test_a_new_run_does_not_lose_the_mark_on_another_runs_checkpoint` and the four after it in `tests/torch/test_restarts.py`; `test_a_new_run_does_not_begin_from_a_checkpoint_that_another_has_withdrawn` in `tests/exact/test_restarts.py`.

**Cost.** Such a start needs the service, or else earns no certificates. Each worker of an exact job asks.
