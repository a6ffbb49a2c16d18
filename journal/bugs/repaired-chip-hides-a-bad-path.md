# A repaired chip hid a bad network path

**How it showed.** After a chip's repair, another host damaged a dozen messages and never became the lone suspect.

**Found by** an independent review of the service.

**Cause.** Links to a chip that had ever been named did not count.

**Fix.** They count again from its repair on, by the rule for witnesses.

**Test.** `TestALinkToANamedChipCountsAgainAfterItsRepair`.

**Cost.** None.
