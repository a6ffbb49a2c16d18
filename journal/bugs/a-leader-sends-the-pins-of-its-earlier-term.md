# A leader sent the pins of its earlier term

**Found by** an independent review, as a lead. It was shown with two servers on one ledger, and not with a real job.

**How it showed.** A node pinned step 20 and lost the lead. Its successor pinned a proof of step 10 too. Back in the lead, the first node answered with step 20 alone, which lets retention delete the only clean checkpoint.

**Cause.** A reply waits 20 ms for new pins, and then carries the last that this node worked out. Those are the newest that any agent has only within one term.

**Fix.** Pins belong to their term. Until it has new ones, a leader sends no feedback, as in its first term, and agents keep what they have.

**The same mistake.** `tainted` was kept with the pins, but `attempt` was read afresh. So a healthy restart could be sent as tainted, and agents note that in the run's folder. Both are now read under one lock. This was never released.

**Tests.** internal/server/old_feedback_test.go.

**Cost.** One look at the run's first bad step for each reply. Not measured.
