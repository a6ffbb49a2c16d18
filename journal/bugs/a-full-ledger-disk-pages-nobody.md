# A full disk under the ledger paged nobody

**How it showed.** With under 128 MiB free a convicted chip was not named, and no alert fired.

**Found by** an independent review of the operator's tools.

**Cause.** The metrics had only the quota.

**Fix.** `replayaudit_ledger_full` is set whenever answers are stale for lack of room, and `LedgerFull` pages for it.

**Test.** `TestNoAnswerOfAFullLedgerIsFresh`, and `deploy/prometheus/alerts_test.yml`.

**Cost.** None.
