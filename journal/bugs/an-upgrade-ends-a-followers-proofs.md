# An upgrade ended all proofs of a running follower

**How it showed.** After `pip` had replaced the program under `verify --follow` or `supervise --verify`, no verifier could start.

**Found by** an independent review.

**Cause.** Each proof started the program by its path, which `pip` had moved and removed.

**Fix.** It starts `/proc/self/exe`, as a job's keeper does.

**Test.** `TestAVerifierStartsAfterAnUpgradeHasRemovedThisProgram`.

**Cost.** None.
