# A reserved port was held by its own probe

**Found by** us, while asking whether a port can be taken between its choice and its use.

| who chooses | can it be taken? |
|---|---|
| Drills and the commands' tests, by `Reserve` | It could. A child that was forked while the trial listener was open kept that until its exec. Beside two loops that start processes, a port was in use within 175 tries, in 10 runs of 10. The probe now holds Go's fork lock |
| The ledger's tests | They have a loopback address for each process, but took the kernel's range to begin above 30,000. Where it begins lower, a wildcard listener could be given a stopped node's port. They now use the drills' range. We did not see this happen |
| The server's tests, the drills' proxies, a job's own service | No: they keep the listener that chose the port |

A program that asks for that very number can still take a reserved port. So can the kernel, if its range begins below 12,000.

**Test.** `TestAReservedPortIsFreeThoughProcessesAreBeingStarted`.

**Not explained.** The probe lives on only briefly, and the [cluster that never became ready](../independent-review-of-the-fixes.md) left no logs. So this is not shown to be its cause.

**Cost.** A process that starts another waits for a probe that is under way.
