# After 256 cases, a lone suspect was not recorded

**How it showed.** A job repaired hundreds of steps, and then stopped for a second host as its lone suspect. `check` passed for that host.

**Found by** an independent review of the service.

**Cause.** Past the budget of cases, only a verdict or a link's suspect was recorded in full. A summary has no suspects.

**Fix.** Any lone suspect is recorded, unless a standing suspicion has the same chips and effect. That also holds where the attempt is spoiled already.

**Test.** `TestAFloodHidesNoLoneSuspect`, which also shows that repeats cost nothing.

**Cost.** One entry for each new suspect.
