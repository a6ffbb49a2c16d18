# A backup hung on a paused node

**This bug is open.** No fix has been tried yet.

**How it showed.** `ledger backup` waited for ever if the node was paused while it sent.

**Cause.** Only the wait for the answer's headers had a limit.

**Test.** `TestABackupThatStallsEnds` in `internal/ledger`, an expected failure.
