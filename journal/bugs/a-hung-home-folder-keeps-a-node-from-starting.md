# A hung home folder kept a node from starting

**Found by** an independent review of the ledger and the judge.

**How it showed.** Two of three nodes were restarted while the folder of their high-water marks hung. They never listened, and the third never stopped to compare disks.

**Cause.** The mark was read and written without a time limit.

**Fix.** A read or write that takes 5 s counts as failed, with the same warning. No other begins until it has returned.

**Test.** `TestNodesStartAndStopThoughTheirMarksHang`.

**Cost.** A node whose mark takes over 5 s to read cannot tell that the disks were rolled back. The other nodes' marks still can.
