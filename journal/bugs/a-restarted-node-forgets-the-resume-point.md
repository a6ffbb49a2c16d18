# A restarted node forgot a long run's resume point

**Found by** an independent review of the ledger and the judge.

**How it showed.** Over 5,120 checkpoints followed a doubt from another run. Restarted nodes offered nothing, and dropped the pin that keeps the last sound one on disk.

**Cause.** A node forgot old checkpoints while it replayed the run, before it had read the run that casts the doubt. So it saw no reason to spare that one.

**Fix.** A node forgets checkpoints only after it has read all streams, passed on their findings, and seen the run's origins.

**Test.** `TestALongRunKeepsItsWayBackThoughTheRunThatNamesItsChipIsReadLater`.

**Cost.** While it catches up, a node holds all of a run's certificates, up to 131,072.
