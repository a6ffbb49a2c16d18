# `supervise` never takes a repaired host back

**Found by** an independent review of a supervised run.

**How it showed.** A job of three had four hosts. One was named and repaired, and later another was named. `supervise` exited with 1, as "only 2 are not named". So each naming used up a spare for the rest of the run.

**Cause.** It left out any host with a verdict in its run, since such a chip could not be a witness there. That reason went with [a later fix](workers-bar-a-repaired-witness.md), and the rule stayed.

**Fix.** A repaired host is the last spare, and a verdict from before its repair does not stop the job.

**Test.** `TestAHostThatItsOwnRunNamedIsTheLastSpareAfterItsRepair`.
