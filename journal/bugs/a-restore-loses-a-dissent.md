# A restore lost a dissent

**How it showed.** With a ledger from before a verifier's dissent, `resume` gave the `screened` checkpoint that it had withdrawn.

**Found by** an independent review of 0.4.0.dev4, as a lead.

**Cause.** Once the service had heard of a dissent, its note in the run's folder counted only after a change of service.

**Fix.** It always counts, until a proof. It ends with the attempt of the step that differs, as in the ledger, so other branches are spared.

**Test.** `TestResumeHeedsADissentThatTheLedgerHasLost`.

**Cost.** One more listing for each question.
