# One fast clock made a repaired chip immune

**How it showed.** A node whose clock was an hour ahead recorded a repair. The chip's next error named nobody.

**Found by** an independent review of the service.

**Cause.** The case's time, by the leader's clock, put it before the repair.

**Fix.** A case's entry says if it follows a repair that has a later time. Repairs and lifts are also dated by the median of the nodes' clocks.

**Test.** `TestAChipIsNamedAgainAfterARepairThatAFastClockDated`.

**Cost.** A repair waits up to 200 ms for a node that does not answer.
