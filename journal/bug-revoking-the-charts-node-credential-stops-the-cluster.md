# Revoking the credential that the nodes share stops the cluster

**How it showed.** On Kubernetes, `revoke node-replayaudit` is accepted. The nodes then refuse each other until they get a credential under another name.

**Cause.** `Revoke` compares the holder with the nodes' names, and not with the credentials that they use.

**Fix.** Without `--keep`, `revoke` refuses a holder whose credential the asked node uses, or any other node that answers.

**Test.** `TestTheCredentialThatTheNodesUseCannotBeRevoked` in cmd/replayaudit/outsiders_test.go.

**Cost.** None. A node that is down is known only by its name.
