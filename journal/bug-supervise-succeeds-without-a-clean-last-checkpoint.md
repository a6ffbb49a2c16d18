# Open: `supervise --verify` succeeds without a clean last checkpoint

**How it shows.** The disk is full as the job writes its last checkpoint, which is tainted. The supervisor proves the one before, and exits with 0.

**Cause.** The follower returns once the newest checkpoint on offer is clean, and never compares that with where the job ended.

**Tried.** Nothing yet.

**Test.** `TestStillOpenASupervisorSucceedsWithoutACleanLastCheckpoint` in `cmd/replayaudit`.
