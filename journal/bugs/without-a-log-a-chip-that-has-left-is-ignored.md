# Without a log, `supervise` ignores the naming of a chip that has left the job

**Found by** an independent review of a supervised run.

**How it showed.** Another run named a chip that had left this job at a crash. The job trained to its end in doubt, and `supervise` exited with 1, having tried no proof and no way back.

**Cause.** [The earlier fix](supervise-ignores-a-chip-that-has-left.md) stopped a job only if a look back could help. And without a log the service does not say whose steps are in doubt.

**Fix.** The job is stopped whenever a new start could end the doubt: by a look back, a proof or going back. Without a log, the doubt counts as an earlier start's if nothing is held against any of the job's present hosts.

**Test.** `TestAJobWithoutALogGoesBackForAChipThatIsNamedAfterItHasLeft`.
