# A revoked node is still believed when another dials it

**How it showed.** Whoever has a removed and revoked node's key, and answers at its address, can block every cold start.

**Cause.** Nodes poll each other, and only the serving side looks at revocations.

**Fix.** A node refuses a handshake with a revoked node, and drops an answer that comes from one over an older connection.

**Test.** `TestANodeDoesNotBelieveARevokedNodeThatItDials` in cmd/replayaudit/outsiders_test.go.

**Cost.** None.
