# Work after the early tally was misjudged

**Found by** an independent review of [the early tally](../the-wait-in-a-quiet-step.md), on 16 and 32 ranks.

**Cause.** A step that does more work than the one before does it after its early tally. That work gets no rerun, and we had guessed what a rerun would have shown.

| how it showed | fix |
|---|---|
| A chip's huge gradient in one more micro-batch was applied and saved. The next step got the sample, and passed | The job stops before that step is saved |
| One more checkpointed forward pass stopped a healthy job | All later products have checksums. A recomputation that the script may have changed then only warns, as in a job without reruns |
| An unclear sum with no room for its terms made all chips suspects | The job stops, and accuses nobody |

After such a stop the run's folder notes that host up to that step. A start with a noted host has no early tally, so it can rerun the step, and does not stop there again.

**Tests.** `test_what_only_a_rerun_could_clear_is_not_saved_and_the_restart_decides` and `test_a_late_forward_pass_that_is_never_recomputed_stops_no_job`, in `tests/torch/test_early_tally.py`.

**Cost.** If such a step has a false alarm, a healthy job still stops, and loses its steps since the last checkpoint. A one-off error there makes no suspect.
