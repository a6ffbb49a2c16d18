# A revocation called healthy nodes silent

**How it showed.** `revoke node-NAME --keep` reported no answer from healthy nodes, if the key was the leader's, or that of the node which took the request.

**Found by** our own work on revocations.

**Cause.** Each node was asked once, during the election that the revocation had caused. And the others hung up on a revoked node before they could confirm it.

**Fix.** A node that is not yet ready is asked again, for about 3.5 s. A node leaves the revocation of its own key to another.

**Test.** `TestARevocationWaitsForAnElectionButNotForANodeThatIsDown` and `TestANodeLeavesTheRevocationOfItsKeyToTheOthers`.

**Cost.** To replace a node's key, `--service` must list another node too.
