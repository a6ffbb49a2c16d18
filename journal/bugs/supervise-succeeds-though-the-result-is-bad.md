# `supervise` can exit with 0 for a bad result

**How it showed.** It did so for a tainted job that had reported to a service of its own, and for a job that it had stopped because its checkpoints were withdrawn.

**Cause.** It takes a run that its service does not know for an untainted one, and after the job's end it does not look at what is withdrawn.

**Fix.** After the job's end it asks once more whether the job would have to be stopped. A supervised job on one machine reports to the supervisor's service, and a `--folder` that was trained in without the service hearing of it is an error.

**Test.** `TestAJobThatTheServiceNeverHeardOfIsNoSuccess`.

**Cost.** None.

Without `--folder`, a command that reported nothing still counted as a success. That was [fixed later](supervise-calls-an-unheard-job-a-success.md).
