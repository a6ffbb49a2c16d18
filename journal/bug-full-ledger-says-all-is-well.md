# A full ledger said that all was well

**This bug is open.** No fix has been tried yet.

**How it showed.** With the quota reached and a conviction refused, `status`, `ledger members`, `verdicts` and `resume` all exited with 0.

**Cause.** Only the agent was told of the refusal.

**Test.** `TestAFullLedgerIsTrouble` in `cmd/replayaudit`, an expected failure.
