# A first try with an inexact start left healthy suspects in a faulty run

**How it showed.** A restarted Lightning job had a fault in step 8. A first try differed on every rank in step 5, and the retry from the run's own restart got as far as the fault. All three chips stayed suspects.

**Found by** the generated jobs, whose checker had been changed to count this; an independent review of the tests had us restore it.

**Cause.** Only a proof answered a dissent's suspects, and a faulty run gets none past its fault.

**Fix.** A later try that gets past a step of the same attempt answers them too. What was withdrawn stays so.

**Test.** `TestALaterTryThatGetsPastAStepClearsItsSuspects`.

**Cost.** None.

ZeRO 3's healthy suspects had [another cause](a-fault-under-zero-3-has-healthy-suspects.md).
