# A fast clock put a start after a repair

**How it showed.** A job began on a faulty chip an hour before its repair, by a clock that was two hours ahead. Its reports came after the repair, and its checkpoints were in no doubt.

**Found by** an independent review of the limits.

**Cause.** The start has the host's time, and the repair the service's.

**Fix.** An agent now sends its time with each call. If that is ahead, the node takes the difference off the start's. We first thought of listing in each start the repairs that it has heard of. But a job that cannot ask would then be in doubt on every chip that was ever repaired.

**Test.** `TestAFastClockPutsNoStartAfterARepair`.

**Cost.** One field in `Submit`. It does not cover a clock that is set back before the report is sent, or a spool that another host's agent ships.
