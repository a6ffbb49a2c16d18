# A lift that was held up replaced a later choice

**How it showed.** A request hung in a cut link. The operator trusted an earlier checkpoint through another node, and then the first request arrived and won.

**Found by** an independent review of the service.

**Cause.** A request to choose again looked like a first one.

**Fix.** It must name the lift that it replaces. The command does.

**Test.** `TestALiftThatWasHeldUpReplacesNoLaterChoice`.

**Cost.** A caller of the API that chooses again must send `replaces`.
