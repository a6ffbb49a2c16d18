# `verify` called a checkpoint the newest on a stale answer

**How it showed.** A node without a majority had missed the run's last, corrupt checkpoint. `verify RUN` said that the newest was clean already, and exited with 0.

**Found by** an independent tester of the operator's tools.

**Cause.** Only the path that begins a proof looked at `stale`.

**Fix.** It exits with 5 for a stale answer on every path.

**Test.** `TestVerifyCallsNoCheckpointTheNewestOnAStaleAnswer` in `cmd/replayaudit/unheard_test.go`.

**Cost.** None.
