# A dissent in a copy missed the original

**How it showed.** A verifier differed from a step in a copy of a run's folder. The original run went on offering the `screened` checkpoints that the step had led to.

**Found by** an independent review of the limits.

**Cause.** Only the runs that had begun from the original asked its copies.

**Fix.** The original now asks, and withdraws those steps until either run proves them. Its heirs and other copies inherit that as any other doubt, so their own rule is gone. A dissent about several steps counts for those before the copy was made. Only a copy that has proved the original's token counts. Each node now keeps an index of successors, since every answer needs it.

**Test.** `TestADissentInACopyReachesThoseThatBeganFromTheOriginal`.

**Cost.** A look at the judge of each copy, for each answer. Both runs must have one service.
