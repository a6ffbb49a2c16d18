# `supervise --verify` succeeded without a clean last checkpoint

**How it showed.** The disk is full as the job writes its last checkpoint, which is tainted. The supervisor proves the one before, and exits with 0.

**Cause.** The follower returns once the newest checkpoint on offer is clean, and never compares that with where the job ended.

**Fix.** It also requires that the service knows of no later checkpoint, whatever its grade, and so does `verify RUN`. A last checkpoint of which no report has arrived by `--settle` is still missed.

**Test.** `TestASupervisorFailsWithoutACleanLastCheckpoint` in `cmd/replayaudit`.

**Cost.** None.
