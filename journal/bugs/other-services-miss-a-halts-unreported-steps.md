# Other services missed a halt's unreported steps

**How it showed.** A run began from a state that another had trained during its halt, and never reported. If that other run had its own service, nothing was held against the state. While the halt stood, no service held anything against an unreported start from step 0.

**Found by** an independent review of 0.4.0.dev4, as a lead.

**Cause.** `service/distrust.json` had only how far the reports reached, and not that the halt stands or which lift a lineage must have heard of.

**Fix.** It has both now, and the judge and the note share one rule.

**Test.** `TestAnotherServiceDoubtsAHaltsUnreportedStepsToo`.

**Cost.** Two fields in that file, which older releases ignore. A run's own service adds them when it next starts.
