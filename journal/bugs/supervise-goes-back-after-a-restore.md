# After a restore, `supervise` silently went back to the backup's last checkpoint

**How it showed.** A job at step 100 went on from step 40.

**Found by** an independent review of the operator's tools.

**Cause.** Checkpoints that the service does not know counted only if its answer was step 0.

**Fix.** Before each start, it looks for checkpoints of two steps or more beyond all that the service has heard. It waits while evidence arrives, and for `--grace` after that, and then calls a person. One such checkpoint is no sign, since a job may die as it saves.
A review of that found two faults. It stopped waiting once one host's backlog had come, though a grade takes three; it now waits for the grades. And if the agents had died with the job, its advice did not work; `REPLAYAUDIT_RESUME` with one of the run's own checkpoints now lets the first start through.
`resume` still answers, and its help now says when it does not. A live job is always ahead of its evidence, and what `resume` gives is sound.

**Test.** `TestASupervisorGivesUpAtMostOneCheckpointThatTheServiceHasNotHeardOf`.

**Cost.** A restart after an outage waits for the backlog.
