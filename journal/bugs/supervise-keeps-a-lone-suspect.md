# `supervise` kept a lone suspect with spares idle

**How it showed.** A sample made a lone suspect, the step was redone, and every later checkpoint was doubtful.

**Found by** an independent review of `supervise` beside PyTorch jobs.

**Cause.** It stopped a running job only for the suspect of a damaged message, though the guide says any.

**Fix.** It stops for any, while a spare is left.

**Test.** `TestASupervisorSwapsOutAnyLoneSuspect` in cmd/replayaudit/supervise_sight_test.go.

**Cost.** Such a job now needs a proof, or `--accept-doubtful`, at once and not at its end.
