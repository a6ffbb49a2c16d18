# Nodes on slow disks elected no leader

**Found by** an independent review of the ledger and the judge.

**How it showed.** With 2 s for each sync of raft's log, five nodes had no leader after 90 s.

**Cause.** A candidate waits 1 to 1.8 s for votes, and each voter must first sync its own.

**Fix.** A candidate stops raft's clock for as long as its own vote took to sync, up to 5 s. Without that bound, one stall of 40 s kept the cluster down for 40 s more.

**Test.** `TestOnlyACandidateWaitsForDisksAsSlowAsItsOwn`.

**Cost.** On such disks, an election that does fail is tried again later. A leader that is slower than its followers still keeps the lead unless it stalls for over a second.
