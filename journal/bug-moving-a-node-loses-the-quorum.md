# Moving a node lost the quorum

**This bug is open.** No fix has been tried yet.

**How it showed.** With one node of three down, `ledger add` moved a running one, and nothing was served until the first was back.

**Cause.** With an odd size the old voter leaves before the new one joins, and the state between the two was not checked.

**Test.** `TestARunningNodeIsNotMovedWhileTheQuorumNeedsIt` in `internal/ledger`, an expected failure.
