# `resume` gave step 0 for a job with convolutions

**How it showed.** After 20 sound steps, `replayaudit resume` printed checkpoint 0.

**Cause.** It takes the best grade that any checkpoint has. The steps earned `sampled`, and checkpoint 0, which has no steps, `screened`.

**Fix.** Checkpoint 0 counts only if no later one is usable, in `resume`, `supervise` and `status`.

**Test.** `TestTheGradeOfStepZeroIsNotTheRuns`.

**Cost.** Up to two more questions to the service. Whoever wants a grade above all must say so with `--accept`.
