# A hung home folder kept a node from starting

**Found by** an independent review of the ledger and the judge.

**How it showed.** Two of three nodes were restarted while the folder of their high-water marks hung. They never listened, and the third never stopped to compare disks.

**Cause.** The mark was read and written without a time limit.

**Fix.** A node goes on after 5 s, and begins no other read or write until that one has returned. A cold start needs some node's mark, or else waits for all that are unread, and says so.

Our first fix took a slow mark for none. A second review showed that nodes which share a slow home folder then served rolled-back disks, and lost a verdict.

**Test.** `TestNodesStartAndStopThoughTheirMarksHang`, `TestRolledBackDisksWaitForAMarkThatIsSlow`.

**Cost.** While some marks hang, only the others can tell of a rollback. If all hang, a cold start takes an override.
