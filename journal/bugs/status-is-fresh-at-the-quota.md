# At the quota, `status` and `checkpoints` were not stale

**How it showed.** A full ledger refused the evidence for a halt, and they and the metrics recommended the corrupt checkpoint.

**Found by** an independent review of the service.

**Cause.** Only some answers asked whether evidence may have been refused.

**Fix.** `Status`, `Checkpoints`, `Verdict` and `Watch` are stale then too, and the metrics recommend nothing. `Status` also says `full`, so that commands do not wait for a better answer. `status` still exits with 1, and `replayaudit_ready` stays 1.

**Test.** `TestNoAnswerOfAFullLedgerIsFresh`.

**Cost.** One field.
