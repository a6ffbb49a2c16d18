# Old disks can start without nodes that were added again

**This bug is open.**

**How it showed.** An independent review gave the cold start's planner this case. Five nodes shrink to three, and the same two names are added again while a third node is down.
After a power cut the other two of the three come up on disks from the time between, with the third, and the two that were added stay silent. The three start without the later entries.
The disks that hold those are not erased, but set aside.

**Cause.** A cold start does not wait for nodes that the best disk records as removed, if its voters outnumber them.

**Tried.** Counting only voters closed the case in which one old disk is enough. In this one the three report exactly what a cluster that has only shrunk reports,
so waiting would also stop that one until its `--cluster` is edited. Refusing a name that was once removed would close it, and has not been tried. Until then, give a node that comes back a new name.

**Test.** `TestOldDisksDoNotStartWithoutNodesThatWereAddedAgain` in `internal/ledger`, an expected failure.
