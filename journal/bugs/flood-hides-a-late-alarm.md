# After 256 cases, a late alarm held nothing back

**How it showed.** An alarm about a certified step was not shown, and its descendant stayed recommended.

**Found by** an independent review of the service.

**Cause.** Past the budget an open case was not recorded, and only recorded alarms suspend.

**Fix.** An alarm or contested case about a step that the ledger builds on is always recorded.

**Test.** `TestALateAlarmHoldsItsCheckpointsBackAfterAFlood`.

**Cost.** Such cases are stored with their claims.
