# An outage before a halt tainted the sound checkpoints

**How it showed.** After an outage, checkpoints from before the first error were `tainted`. Trusting one gave nothing back, and `resume` gave step 0.

**Found by** an independent review of the service.

**Cause.** Agents send case files ahead of reports, and a halt tainted whatever was graded while it stood.

**Fix.** It taints only checkpoints from its first miss on. Earlier ones keep their grade, and its doubt holds them back.

**Test.** `TestACheckpointFromBeforeAMissKeepsItsGradeIfItsReportsAreLate`.

**Cost.** None.
