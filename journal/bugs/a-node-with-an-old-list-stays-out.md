# A node with an old list of revocations stayed out

**How it showed.** The other nodes changed to keys that had been issued beforehand, while one node was down or cut off. It refused them, so it could never read the ledger that kept them. A cold start waited for it.

**Found by** an independent tester of the operator's tools.

**Cause.** The list comes from the ledger, and the ledger only from nodes that the list lets in.

**Fix.** A node that is not ready asks the others for their lists. It lets in a node key that a majority of the cluster takes, until it has the ledger's list. If its own came from the ledger, the others must first pass `/readyz`, or two that lag could undo a revocation that it has just read.

We weighed treating an old file as a missing one. A node cannot tell that its file is old, so every restart would have let a stolen key in.

**Test.** `TestANodeWithAnOldListOfRevocationsTakesTheKeysThatAMajorityTakes`, and `internal/credential/outdated_test.go`.

**Cost.** One path on the peer port, which an earlier release does not answer. Whoever has replaced keys, and answers at a majority of the members' addresses, is believed. A holder that was revoked with no good key is never let in this way: if its name returns, restart a node that missed that without its `revoked.json`.
