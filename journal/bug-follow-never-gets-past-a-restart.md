# Open: `verify --follow` never gets past a restart

**How it shows.** A job's order of data begins again at a restart. Every proof runs on through the restart, differs there, and withdraws what follows.

**Cause.** The follower asks only for the newest checkpoint. It turns to an earlier one only once two verifiers on different hosts agree, which takes `--hosts`.

**Tried.** Nothing yet. Verifying the checkpoint that the job resumed from, by hand, gets past it.

**Test.** `TestStillOpenAFollowerNeverProvesTheCheckpointOfARestart` in `cmd/replayaudit`.
