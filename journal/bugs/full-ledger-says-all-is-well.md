# A full ledger said that all was well

**How it showed.** With the quota reached and a conviction refused, `status`, `ledger members`, `verdicts` and `resume` all exited with 0.

**Cause.** Only the agent was told of the refusal.

**Fix.** From 90% of the quota, `status` and `ledger members` report trouble, and the quota is a metric. Once the leader has refused an append, or the largest would not fit, or the leader's disk is full,
answers that offer a checkpoint or clear a chip are marked stale.

Followers ask the leader. An independent review found that they did so only for the quota, and still gave fresh answers with every disk full.

**Tests.** `TestAFullLedgerIsTrouble` in `cmd/replayaudit`, and `TestFollowersKnowWhenEveryDiskIsFull` in `internal/ledger`.

**Cost.** In the last 8 MiB of the quota no job restarts by itself, even if nothing is waiting.
