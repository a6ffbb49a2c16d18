# A run with weights of two runs heard of only one

**How it showed.** A model had one part from each of two runs. A verifier's dissent withdrew the first one's checkpoint, and `resume` still recommended the heir's.

**Found by** an independent tester of the clients.

**Cause.** A launch had room for one origin, and each source overwrote the last.

**Fix.** A launch lists all its origins, also at a restart and after a move. The ledger and the folder could already hold several.

**Test.** `test_a_later_doubt_follows_each_of_several_sources` in `tests/torch/test_weights.py`, and `TestALaunchMayHaveSeveralOriginsButNotWithoutBound`.

**Cost.** A launch has a new field, `further_origins`, which an older service ignores. A job with weights of over 32 audited checkpoints is refused.
