# A rotten list of members split the cluster

**How it showed.** One bit shortened etcd's list of members on a running node's disk. Another node was restarted, copied from it, and took itself for the only voter. It acknowledged a verdict that the cluster never had.

**Found by** an independent tester of the operator's tools.

**Cause.** No hash covers that list, and a node checked only that it was in it.

**Fix.** A copy is refused unless its members are the roster's voters, but for the last change, which may be unfinished. The node then tries again, and draws its donor anew.

**Test.** `TestACopyWhoseMembersAreNotTheRostersIsRefused` in `internal/ledger/skips_test.go`.

**Cost.** The node with the damaged list keeps running on the right one in its memory, and is no use as a donor until it is restarted.
