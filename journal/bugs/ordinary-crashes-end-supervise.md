# Three ordinary crashes end `supervise`

**Found by** an independent review of the limits.

**How it showed.** Three starts in a row each lost a worker before their next checkpoint, at different steps, and `supervise` exited with 1. With one crash in 200 steps that takes about eight starts.

**Cause.** Only a new checkpoint counted as progress. The ledger hears of a step every few seconds, so the supervisor could not tell where a start had died.

**Fix.** Rank 0 of a supervised job notes its step in the run's folder, from a thread. Failures within two steps of each other count as one place. The rules were tried on 1,000 simulated runs of 576,000 steps, with one crash in 200 steps, and one start in five lost before its first step:

| rule | runs given up |
|---|---|
| Three failures at one place, one more for each doubling of the run's starts, and 40 in all between two checkpoints | 135 |
| Failures before the first step count only in a row, and get three more tries once the run has trained | 21 |
| **The same for the first two steps** | 9 |

A plain limit of 40 was not taken. A broken job on 4,096 chips would be started for half a day.

**Tests.** internal/supervisor/failures_test.go, and `TestOnlyFailuresAtOneStepEndASupervisorSoon`.

**Cost.** One small file is replaced in each step, beside training. Late in a run with 3,000 starts, a broken job is tried 14 times, or 17 if it cannot start. A new supervisor counts from zero.
