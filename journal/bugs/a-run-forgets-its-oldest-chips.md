# Past 524,288 chips, a run forgot the oldest

**How it showed.** Another run named such a chip, and its steps were in no doubt.

**Found by** us, while [indexing the launches](many-restarts-put-a-run-in-doubt.md).

**Cause.** The index evicted them. A chip under a new host name counts again, so a job of 16,384 chips in pods got there in 32 restarts.

**Fix.** Evicted chips go to a plain list, which is read only when a chip is named, suspected or repaired. We rejected a filter of fixed size, whose false matches would put sound steps in doubt.

**Test.** `TestANamingReachesTheOldestOfHalfAMillionChips`.

**Later.** The chips in the plain list always looked new, so every checkpoint listed them again. The index [has no limit now](../launches-as-differences.md).

**Cost.** 24 bytes for each such chip, where the ledger has 16.
