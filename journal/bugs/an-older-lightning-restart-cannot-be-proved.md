# An older version's Lightning run could not be proved past a restart

**How it showed.** A job with `ReduceLROnPlateau` had been restarted from a save by steps, before restarts left notes. The proof from there was refused. The refusal said to remove a clean copy, and after that the next proof withdrew the healthy run.

**Found by** an independent tester who attacked the fix for [a proof from the other save](proof-from-the-other-save-of-a-restart.md), which caused it.

**Cause.** No note was read as an exact restart.

**Fix.** Exact restarts leave a note too. At a restart with no note the proof goes on, as it used to. A refusal at a restart no longer advises beginning earlier.

**Still open** for a restart with no note, if its step was saved both before and after the score, and the proof begins at the save that the run did not load. The run is then withdrawn, as it was before there were notes. Refusing every proof that lacks the score at such a restart was tried: it is what caused this bug, which hits the far more common run with one save.

**Test.** `test_a_proof_begins_before_a_plateaus_score_if_the_run_was_restarted_there[False]` in `tests/frameworks/test_lightning.py`. `test_a_proof_from_the_other_save_of_a_plateaus_step_withdraws_nothing[late-early-False]` is expected to fail.

**Cost.** An empty file for each Lightning restart.

**Closed** by [a proof that never dissents after such a start](../refusing-unclear-starts.md). That case passes now.
