# A backup hung on a paused node

**How it showed.** `ledger backup` waited for ever if the node was paused while it sent.

**Cause.** Only the wait for the answer's headers had a limit.

**Fix.** Each read has the same limit of 20 s. The command then exits with 3, and does not call the half that it has damaged.

**Test.** `TestABackupThatStallsEnds` in `internal/ledger`.

**Cost.** None.
