# A cold start waited for 75 syncs in a row

**Found by** an independent review of the ledger and the judge.

**How it showed.** With 0.9 s for each sync, three nodes were current after 72 s. On a crowded disk that failed two tests of the command, which allow 60 s.

**Cause.** The source synced each step of building its copy, and its parent folders at each of three renames. Only then did the others do the same.

**Fix.** A copy is built unsynced, and all its files and folders are then synced side by side, before it is renamed. That leaves about 16 waits in a row on each node, of which 10 are etcd's own start. Those stay: they are commits to the copy that is by then the only one.

**Test.** `TestAColdStartDoesNotSyncItsCopyAgainAndAgain`. `TestEveryNodeDoubtsTheStepsOfAChipThatAnotherRunNames` and `TestEveryNodeSaysTheSameOfARunWithSeveralOrigins` pass with each sync delayed by 1 s, by `strace -e inject=fsync,fdatasync:delay_enter=1000000`.

**Cost.** None.
