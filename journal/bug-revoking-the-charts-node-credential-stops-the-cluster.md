# Revoking the credential that the nodes share stops the cluster (open)

**How it showed.** On Kubernetes, `revoke node-replayaudit` is accepted. The nodes then refuse each other until they get a credential under another name.

**Cause.** `Revoke` compares the holder with the nodes' names, and not with the credentials that they use.

**What was tried.** Nothing yet. It is open.

**Test.** `TestTheCredentialThatTheNodesUseCannotBeRevoked` in cmd/replayaudit/outsiders_test.go, which passes while the bug shows.
