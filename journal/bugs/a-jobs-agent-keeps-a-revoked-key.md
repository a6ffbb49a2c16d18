# An agent that a job had started kept a revoked key

**How it showed.** After a credential was replaced in place and the old one revoked, the job's evidence would stay in its spool until the next job.

**Found by** an independent review of recent fixes, by reading.

**Cause.** An agent reads its credential once, and a job never replaces an agent that it started itself.

**Fix.** Such an agent starts again if its calls fail and its key's file has changed.

**Test.** `TestAJobsFailingAgentGivesUpAKeyThatWasReplaced` in `internal/agent`

**Cost.** None.
