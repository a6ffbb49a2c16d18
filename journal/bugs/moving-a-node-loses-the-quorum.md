# Moving a node lost the quorum

**How it showed.** With one node of three down, `ledger add` moved a running one, and nothing was served until the first was back.

**Cause.** With an odd size the old voter leaves before the new one joins, and the state between the two was not checked.

**Fix.** The check now covers that state, so the move is refused.

**Test.** `TestARunningNodeIsNotMovedWhileTheQuorumNeedsIt` in `internal/ledger`.

**Cost.** A running node cannot be moved while the quorum needs it.
