# `supervise` ignores the naming of a chip that has left the job

**Found by** an independent review of the operator's tools.

**How it showed.** The scheduler took a host back at a restart, and another run then named its chip. The job had a log and a spare, but nobody looked back. It trained to its end, and `supervise` exited with 1.

**Cause.** Spares looked back only beside a start that had begun in doubt, and only a naming of one of its present hosts stopped a job.

**Fix.** A job is restarted when replays could end a doubt about an earlier start. That also covers a clearance that is voided while it trains.

**Test.** `TestSparesLookBackAtAChipThatIsNamedAfterItHasLeftTheJob`.

**Cost.** One restart, and the steps since the last checkpoint.
