# `supervise` trained over a run whose checkpoints were all withdrawn

**How it showed.** One verifier withdrew both checkpoints of a healthy Trainer job. `supervise` began at step 0, and the framework overwrote them.

**Cause.** The service's answer leaves out withdrawn checkpoints, and an answer with no path was taken for "nothing was ever certified".

**Fix.** Withdrawn checkpoints count as certified ones, so the supervisor calls a person. The job would refuse too.

**Test.** `TestASupervisorDoesNotStartOverIfEveryCheckpointIsWithdrawn`.

**Cost.** Such a run waits for a person.
