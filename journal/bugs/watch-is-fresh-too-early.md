# A `Watch` called itself fresh too early

**How it showed.** During an election, watchers got `stale: false` before a verdict that had long been acknowledged.

**Found by** an independent review of the service.

**Cause.** The heartbeat went out straight after the barrier, ahead of the entries that the barrier had brought.

**Fix.** It waits for them, and is stale if they cannot be read.

**Test.** `TestAWatchSendsAllThatWasAcknowledgedBeforeItCallsItselfFresh`.

**Cost.** None.
