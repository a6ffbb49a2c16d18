# `resume` trusted a ledger that had lost a halt

**How it showed.** With a ledger from before a halt or a dispute, as after a restore, `resume` gave the checkpoint as `clean`. Only an audited job refused it, as it loaded it.

**Found by** an independent review of 0.4.0.dev4, as a lead.

**Cause.** Agents note in the run's folder how many of those the ledger has. Jobs read the notes, and `resume` and `supervise` did not.

**Fix.** The answer has the ledger's count. If a note has more, the offer is taken back, and the message gives the ways on. The notes are read first, so a dispute that comes meanwhile cannot look lost. Those of earlier training, or of earlier attempts under another service, do not count.

**Test.** `TestResumeGivesNothingFromALedgerThatHasLostAHalt`.

**Cost.** One listing of `attempts/` for each question. `status` went by the ledger alone, and [now heeds them too](../silence-is-not-a-pass.md).
