# Too many open alarms tainted a sound run

**How it showed.** With over 32,768 unanswered alarms, or late ones in over 1,024 attempts, a run was tainted though all proved harmless.

**Found by** us, while [mending a backlog](backlog-taints-a-sound-run.md).

**Cause.** The judge had no room for their claims, and so gave the cases up as unresolved.

**Fix.** It parks them: the ledger has each as open, without claims, and it holds its descendants back until a case file ends it. If the claims were already settled, the fingerprint that training got is kept, so a case file that finds another harmless still spoils the step.

Two more faults lay beside it. Only 32,768 outcomes were remembered, so an alarm that came again after that stayed open for good; all are now. And a late alarm behind 512 others was held only in memory, so a failover forgot it; it is parked too.

A higher cap would only have moved the bug. No fixed amount of memory can tell whether each of any number of alarms has been answered.

**Test.** `TestMoreOpenAlarmsThanTheJudgeHoldsTaintNoSoundRun`, `TestALateAlarmInACrowdOutlastsAFailoverAndTheAlarmsBeforeIt` and `TestAnOpenCaseWhoseClaimsAreForgottenHoldsItsStepUntilItEnds`, beside `TestAlarmsThatDoNotFitAreNotPassed`.

**Cost.** A node keeps a key and a fingerprint for every case in the ledger, which we estimate at 200 bytes. Only the ledger's quota bounds that, as it does the verdicts and the runs.
