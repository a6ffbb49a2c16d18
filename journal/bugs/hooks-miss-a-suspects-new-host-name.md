# Hooks missed a suspect's new host name

**How it showed.** A suspected chip came back under another host's name. `check` failed for that, but no hook or alert heard of it. Nor did `machines` list it, by which `supervise` watches a running job. And if the suspicion came after that host's report, `check` passed too.

**Found by** an independent review of 0.4.0.dev4, as a lead.

**Cause.** Only a machine's record knew of moves, and the judge looked for one only as a report came in.

**Fix.** Hooks, metrics and the list now have the suspicion once for each name. Its id then ends in `@` and the host, since a hook takes each id once. The leader also remembers which host last reported each of a run's chips, and records the move when a suspicion from an earlier attempt comes.

**Test.** `TestHooksMetricsAndTheListOfMachinesHaveASuspectsNewHostName` and `TestALateSuspicionKeepsOutTheHostThatHasSinceReportedItsChip`.

**Cost.** About 60 bytes for each chip, by estimate. That is only in the leader's memory, and for one run, so after a failover `check` [cannot tell](../blame-and-doubt.md). In the ledger it would take an entry for each pod of each start.
