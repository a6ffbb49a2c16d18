# Revoking the credential that the nodes share stops the cluster

**How it showed.** On Kubernetes, `revoke node-replayaudit` is accepted. The nodes then refuse each other until they get a credential under another name.

**Cause.** `Revoke` compares the holder with the nodes' names, and not with the credentials that they use.

**Fix.** Without `--keep`, `revoke` refuses a holder whose credential the asked node uses, or any other node that answers. An independent review stopped the cluster with `--keep` too, by keeping a new credential that the nodes did not have yet. That is refused if it would shut out more than one node.

**Test.** `TestTheCredentialThatTheNodesUseCannotBeRevoked` in cmd/replayaudit/outsiders_test.go.

**Cost.** None. A node that is down is known only by its name.
