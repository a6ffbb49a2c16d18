# `verify --follow` never got past a restart

**How it showed.** A job's order of data begins again at a restart. Every proof runs on through the restart, differs there, and withdraws what follows.

**Cause.** The follower asks only for the newest checkpoint. It turns to an earlier one only once two verifiers on different hosts agree, which takes `--hosts`.

**Fix.** It first proves the checkpoint of each restart that led there, oldest first, if that is still on disk.

**Test.** `TestAFollowerFirstProvesTheCheckpointOfARestart` in `cmd/replayaudit`.

**Cost.** One more start of the verifier for each restart.
