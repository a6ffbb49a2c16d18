# Repeated deliveries held up a new verdict

**How it showed.** After an upgrade, a hook is told again of the verdicts that stand. Those could use up its hosts for the hour, so a newly named host was not drained.

**Found by** our own reading of the hooks.

**Cause.** An earlier release's deliveries do not say to which program they went. Their repeats shared the limit with news.

**Fix.** Repeats have a limit of their own.

**Test.** `TestADeliveryThatAnUpgradeRepeatsHoldsUpNoNewVerdict`.

**Cost.** After an upgrade a hook may be run for twice as many hosts in an hour, half of which it has heard of.
