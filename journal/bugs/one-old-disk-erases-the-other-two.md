# One old disk erased the other two

**How it showed.** After a power cut, the first node came up on a snapshot from before the cluster grew, and served alone. The other two asked to be added.
That deleted their disks, with the only copies of a verdict.

**Cause.** A cold start waited only for the roster on the best disk that answered. And an old copy was deleted whenever its history had the new one's name.

**Fix.** A cold start also waits for every node in `--cluster`. Those that the best disk records as removed may stay silent, but only while its voters
outnumber them, since they may have been added again. Before a copy is replaced, its entries are looked for in the new one. If a committed one is missing, the copy is set aside.
Entries that were only in raft's log go to a small file instead: any deposed leader has some, and a whole copy for each would fill the disk.

**Tests.** In `internal/ledger`: `TestADiskFromBeforeTheGrowthDoesNotStartAlone`, `TestADiskWithEntriesThatTheClusterLacksIsSetAside`,
`TestPlanBootstrapWithMoreNodesOnTheCommandLine`, and `TestHistoriesAreLinearizableWhileNodesChange`, which `make ledger-faults` runs at length.

**Cost.** A node that is listed but was never started blocks a cold start, until it is started or dropped from the list. So do removed nodes, if they are as many as the members.
A rejoining node reads its old copy while it fetches the new one.

**From an independent review.** The first fix counted every node that answered, so two empty spares let one old disk start without two nodes that had been added again.
Only voters count now: `TestSparesDoNotHelpAnOldDiskToStart`. [Another case needed more](old-disks-start-without-nodes-added-again.md).
