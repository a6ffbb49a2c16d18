# A node that was behind served revoked credentials, and took an override from one

**How it showed.** An independent tester of the promises found it. After a power cut, one node came back empty and one intact, and the cluster waited for the third. A revoked operator gave the empty node an override, and the cluster started.
Also, a node that was paused while a reader was revoked woke, caught up, and gave that reader's token a fresh answer.

**Cause.** Until it has read the ledger, a node knew revocations only from a file on its own disk, and the others heeded its override without knowing who gave it. A caller was checked before the node caught up, and never after.

**Fix.** A node that is not ready publishes its list, and an override goes with its giver's credential. An override is refused, or void if it was already taken, once any node that answers has its giver on the list.
A node that has not read the ledger's list refuses the clients on the others' too. The barrier before a read checks the caller again, which also ends a token's watch at its next heartbeat.

**Tests.** `TestANodeThatLostItsDiskRefusesWhomAnotherKnowsAsRevoked`, `TestAnOverrideIsVoidOnceANodeKnowsItsGiverAsRevoked` and `TestACallIsRefusedIfItsTokenIsRevokedBeforeItsRead` in `cmd/replayaudit/revoke_test.go`.

**Cost.** A node's report has two new fields, `revoked` and `override_by`. An old disk's list can bar the override of an operator who was revoked and let back in; a credential of a new name works.

**What no fix can do.** If every node that answers has lost the list, nothing is left to know a revocation by (`TestKnownBugARevokedOperatorIsServedIfEveryNodeThatAnswersHasLostTheList`).
Such a node could refuse everybody. But then nobody could ask why it waits, or give the override that is the only way to start without the silent nodes.

**Closed** by [a later rule](../a-node-that-cannot-know-does-not-act.md): such a node now does refuse everybody, and takes an override in its data folder.
