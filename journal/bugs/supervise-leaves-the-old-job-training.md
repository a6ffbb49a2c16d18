# `supervise` left the old job training

**How it showed.** With a launch script that has no `exec`, it logged "the job has ended", and torchrun's workers trained on beside the new job.

**Found by** an independent review of the operator's tools.

**Cause.** It waited only for the shell, which dies of SIGTERM at once, and then killed torchrun. The workers have sessions of their own.

**Fix.** The job runs under a keeper, `replayaudit keep-job`, which adopts its orphans and exits only once all have ended. It spares the agents that the library started.
Waiting for the process group would miss a worker that outlasts torchrun's own 30 s. A mark in the environment would miss `env -i`. And `supervise` cannot adopt orphans itself, since they would mix with a verifier's.

**Test.** `TestNoWorkerOutlivesItsSupervisorEvenInASessionOfItsOwn` and `TestWorkersGetTheirGraceThoughTheirShellDiesAndAgentsLiveOn` in cmd/replayaudit/supervise_sight_test.go.

**Cost.** One more process. A daemon that the job's command starts now ends with it, and a process that SIGKILL cannot end holds up the restart. Remote workers are still the command's affair.

**What the fix missed.** An independent review crashed the keeper, whose exit code passed for the job's. It now says that nothing is left before it exits: `TestNoSecondJobIsStartedAfterTheKeeperHasCrashed`.
