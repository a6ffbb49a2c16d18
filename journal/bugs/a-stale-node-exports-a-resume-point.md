# A stale node exported a resume point

**How it showed.** A node that could not confirm its state went on exporting `replayaudit_resume_step`, though the others might have disputed that checkpoint.

**Found by** an independent review of 0.4.0.dev4, as a lead.

**Cause.** The metric was left out only at the quota.

**Fix.** It is left out whenever the node's answers are stale.

**Test.** `TestANodeThatCannotConfirmItsStateExportsNoResumePoint`.

**Cost.** A gap in that node's series. `replayaudit_ready` says why.
