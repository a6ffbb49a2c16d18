# A late alarm made `resume` give step 0

**How it showed.** While an alarm that might be harmless held all checkpoints back, `resume` exited with 0 and gave step 0.

**Found by** an independent review of the service.

**Cause.** Only checkpoints in doubt kept step 0 from being given.

**Fix.** Suspended ones do too.

**Test.** `TestStepZeroIsNotGivenWhileAnAlarmHoldsTheRestBack`, which also gets step 0 once the case is convicted.

**Cost.** If the case is never heard, the operator must give the job a path.
