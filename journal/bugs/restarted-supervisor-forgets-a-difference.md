# A restarted supervisor forgets a difference

**Found by** an independent review of recovery.

**How it showed.** An idle spare found a real error. The supervisor was restarted while a second host confirmed it. The new one exited with 0 on the wrong weights, and so did `status`.

**Cause.** The lead was only in memory.

**Fix.** It is recorded in the ledger at once. It stays open until a look back answers that step, a proof covers it, or the job goes back before it. A new supervisor follows open leads before its first start. `supervise` and `status` exit with 1 while one is open. A host that gets what the chip got closes it too, even where that clears no step; a second review found that a faulty spare otherwise failed a job that prints its accuracy. It still withdraws nothing, since the spare may be the one that erred.

**Tests.** `TestANewSupervisorFollowsADifferenceThatTheLastOneHadNotConfirmed`, and `TestALeadIsOpenUntilItIsAnsweredOrTheJobHasGoneBackBeforeIt`.

**Cost.** A record of a look back has one more field. Nodes of the last release ignore it.
