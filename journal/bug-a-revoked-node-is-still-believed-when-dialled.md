# A revoked node is still believed when another dials it (open)

**How it showed.** Whoever has a removed and revoked node's key, and answers at its address, can block every cold start.

**Cause.** Nodes poll each other, and only the serving side looks at revocations.

**What was tried.** Nothing yet. It is open.

**Test.** `TestANodeDoesNotBelieveARevokedNodeThatItDials` in cmd/replayaudit/outsiders_test.go, which passes while the bug shows.
