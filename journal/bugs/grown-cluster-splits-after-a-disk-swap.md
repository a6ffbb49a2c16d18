# A grown cluster became two ledgers after a disk swap

**How it showed.** One node was grown to three as the guide said, and its disk was then replaced. It started a new ledger alone, passed `/readyz`,
and cleared a named host.

**Cause.** A node with an empty disk knows only its `--cluster`, and nothing made that list keep up with the roster.

**Fix.** `ledger add` refuses until every node lists every node. The roster records each list, for a node that is down.
A majority would prevent the split, but two empty disks of three must wait too.
For clusters that have already grown, `ledger members` reports a short list. And a node that lists fewer than three learns of the others from their calls,
and listens for 5 s before it starts a new ledger. That last defence fails in a partition; only a correct list holds there.

**Tests.** `TestGrowReplaceAndShrink` and `TestAnEmptyNodeThatListsOnlyItselfRejoins` in `internal/ledger`.

**Cost.** Adding nodes takes a rolling restart. The roster has one more field, which older releases ignore. The first start of one or two nodes with a peer port takes 5 s longer.

**A set-up that once failed.** On a crowded machine, staging this case once timed out. The likely cause is a port: it chooses free ones up to 45 s before their nodes start, and under such load 2 to 4% of those were taken meanwhile.
On addresses of its own it passed 16 of 16 times while its nodes were paused at random, and so did over 300 changes of members under kills, pauses and partitions.
