# Old disks could start without nodes that were added again

**How it showed.** An independent review gave the cold start's planner this case. Five nodes shrink to three, and the same two names are added again while a third node is down.
After a power cut the other two of the three come up on disks from the time between, with the third, and the two that were added stay silent. The three started without the later entries.

**Cause.** A cold start does not wait for nodes that the best disk records as removed. Only two of the three had heard of their return, and two of five may lose their disks.

**Fix.** The three report exactly what a cluster that has only shrunk reports, so the planner cannot tell. `ledger add` keeps that state from arising instead.
If a node of the new roster was out at a time when there were two nodes fewer, every member must answer and hold the present roster. All three disks would then have to be old, and that is no minority.
A cold start also waits for the nodes on any voter's command line, since a node that was removed while it was down has an old one.
A model that draws changes and disks for the real rules then found a relative: a voter that had heard of the return is removed and wiped, and one old disk is enough. So removed nodes may stay silent only if no voter's disk is empty or damaged.
Refusing a name that was once removed would have done too, but a StatefulSet cannot choose its names.

**Tests.** In `internal/ledger`: `TestOldDisksDoNotStartWithoutNodesThatWereAddedAgain`, `TestNoChangesOfNodesLetAMinorityOfOldDisksStart`, `TestWhichGrowthNeedsEveryMember` and `TestARemovedNodeHeedsTheOthersCommandLines`.

**Cost.** Such an addition is refused while a member is down, until it is back or removed. A listed node that never started must be dropped from every member's `--cluster`, not only from one.
A cold start with a lost disk waits for a removed node that is still in `--cluster`, until it is dropped there.
