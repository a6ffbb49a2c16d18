# A retry still obeyed a spent order in three cases

**How it showed.** An independent review of restarts requeued jobs that had `REPLAYAUDIT_RESUME`. One went back to a checkpoint that `verify` had refuted since, one skipped its own older saves as it fell back from damage, and a report-only one began at step 0.

**Cause.** The order came back whenever the service offered nothing newer. And a fallback asked twice whether the start was a retry, but the first question had used the evidence up.

**Fix.** A retry takes an offer that led to the ordered checkpoint. The note knows its own start. A report-only retry takes its last save, whatever the grade. We also tried the lead that a tainted first save undoes a rollback: it does not, and a test now holds that.

**Test.** The last four tests in `tests/torch/test_relaunch.py`.

**Cost.** None.
