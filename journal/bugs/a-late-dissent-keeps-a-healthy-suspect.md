# A late dissent kept a healthy suspect

**How it showed.** One verifier misread a batch in step 2, and a second got past that. If the first one's report came last, the healthy chip stayed a suspect for good.

**Found by** an independent review of the core.

**Cause.** Only a dissent that came later in the ledger answered another's suspects.

**Fix.** Any try that gets past a step answers them, in either order: it has repeated that step bit for bit. What was withdrawn stays so.

**Test.** `TestALaterTryThatGetsPastAStepClearsItsSuspects`, now in both orders.

**Cost.** None.
