# A cold start lost verdicts though `--cluster` named the replaced machine's successor

**How it showed.** With the other disks lost or old, a replaced machine that was switched on again started the cluster without its successor, even if the operator had corrected the command lines.

**Found by** an independent review of the known bugs.

**Cause.** A cold start waited for every listed name, and the old machine answered to that name.

**Fix.** Each node reports which process answered at each address on its own command line. A cold start waits for any such address that the best disk has never heard of, unless it leads to the node that answers. Having each node try the others' addresses would hold up a cluster whose nodes reach each other by addresses that work only from there.

If no command line was corrected, [a high-water mark](../a-high-water-mark-outside-the-disk.md) now tells.

**Test.** `TestOneCorrectedCommandLineRemembersTheSuccessor` in `internal/ledger`.

**Cost.** One more field in a node's report. A wrong address holds up a cold start until it is corrected.
