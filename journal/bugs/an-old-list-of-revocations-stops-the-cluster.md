# One node with an old list of revocations stopped the cluster

**How it showed.** The nodes' keys had been replaced, and one node returned with a disk from before that. The healthy leader said that it had been removed, and stopped. The cluster then had no quorum.

**Found by** an independent tester of the operator's tools.

**Cause.** The returning node refused the leader's credential with the status 403, which etcd takes to mean that the sender was removed. We hid that status only where etcd itself gave it.

**Fix.** It is now hidden for every raft message, unless the sender really was removed. The majority carries on.

**Test.** `TestANodeWithAnOldListOfRevocationsTellsNoOtherThatItWasRemoved` in `cmd/replayaudit/old_list_test.go`.

**Cost.** None.

That node itself stayed out, [until a later fix](a-node-with-an-old-list-stays-out.md).
